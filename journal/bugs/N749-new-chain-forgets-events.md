# N749: A new chain forgets its month's events

Status: open

**Found by** an independent test of the board's tools.

**How it showed.** With one event a month, one ran, a new chain began, and the auditor signed a second.

**Cause.** Events are counted in the last record, and a new chain has none.

**Why it is open.** Only the old records have the count. `new-chain` has none of them: the nodes are stopped, and a lost ledger is one reason to run it.
Taking the month for used up would refuse ordinary events. What is left is for the board to state the count, in a new option and a new field of the charter. That was not built.
Until then the board can sign a smaller programme for the rest of that month.

**Test.** `test_two_chains_of_one_month_share_its_events`, in `tests/authority/test_programme.py`, which is expected to fail.
