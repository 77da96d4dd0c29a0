# N514: an altered concentrator can change its cells' totals

Status: fixed by [the proof of a bid](../design/proof-of-a-bid.md). The rest is what came before.

**How it showed.** A developer found it by reading, while [N451](N451-a-concentrators-votes.md) was being fixed, and run in the simulator. It added 2 kW at every price, and made the checksum match. The record was fresh. The auditor marked it as unconfirmed, and devices raised the alarm.

**Cause.** The totals are sealed, and only the auditor can check them, by the hosts' receipts. This is [B15](B15-forged-totals.md), by another of the operator's machines.

**Fix.** That of [N110](N110-a-false-receipt-in-a-repair.md). The receipts don't bear out the false total, so the auditor opens nothing. No host is at fault, so the pass is run again.

**What is left.** While the concentrator goes on lying, intervals are stale (`no_certificate`), and nothing names it. Stop the concentrators one at a time to find it. By reading, it could always do as much, by saying that its cell's pass had failed.
No fix was tried. The auditor could be asked to check each cell's fold apart.
What is left of B15 is open to a concentrator too: with a host's key it can forge receipts.

**Test.** `test_n514_*` in `tests/findings/test_n451_n510_a_concentrators_word.py`. `names_a_concentrator` is expected to fail.

**Attacked** by an independent tester, who found that the new request let a concentrator blame other cells' hosts: [N630](N630-a-concentrators-folds.md).
