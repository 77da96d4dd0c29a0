# N514: an altered concentrator can change its cells' totals

Status: open

**How it showed.** Found by reading, while [N451](N451-a-concentrators-votes.md) was being fixed, and run in the simulator. It added 2 kW at every price, and made the checksum match. The record was fresh. The auditor marked it as unconfirmed, and devices raised the alarm.

**Cause.** The totals are sealed, and only the auditor can check them, by the hosts' receipts. This is [B15](B15-forged-totals.md), by another of the operator's machines.

**Why it is not fixed.** The leader could refuse a record that the auditor does not confirm. But a host's false receipt ([N72](N72-a-false-receipt.md)) looks the same to both, and it is the concentrator that would have to name that host.
So any one member could make an interval stale, and an altered concentrator every interval. Nor would it protect the price, since a concentrator that works with any host of several agents can have that [claim any power](L1-one-member-sets-the-price.md), with no alarm.

**Test.** `test_n514_*` in `tests/findings/test_n451_n510_a_concentrators_word.py`. One holds the alarm, and one is expected to fail.
