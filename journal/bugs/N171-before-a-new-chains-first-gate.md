# N171: before a new chain's first gate, the old setpoints never expired

Status: fixed

**How it showed.** An independent tester found it on real processes. With the first gate 25 periods off, restarted hosts left `setpoints.csv` as it was for 23 periods. A generator stayed at -86 kW.

**Cause.** A host held only for an interval that was overdue, and before the first gate none is.

**Fix.** A host that starts before the first gate, and whose equipment says that it has setpoints, holds them in each period. Their age counts from when they were written. They are cut to the limits of interval 0's bids, and expire as usual. The tester's case now ends with expired rows.

**Test.** `test_n171_*` in `tests/services/host/test_holding.py`.

**Not chosen.** To expire them at once would stop every generator, however soon the first gate is.

**Cost.** Those rows have a negative `interval`. Equipment is asked for interval 0's bids before that gate. The age is counted in the new chain's periods, and from the start if `told` gives no `acted_at`.

**Afterwards.** An independent attack did the same as for [N170](N170-a-cut-hold-goes-back.md) across a new chain's first gate, with one host's bids removed. Every hold went on, and expired within a period of its time.
