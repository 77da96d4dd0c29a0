# N749: a new chain forgets its month's events

Status: partly fixed

**Found by** an independent test of the board's tools, on real processes.

**How it showed.** With one event a month, one ran, a new chain began, and the auditor signed a second.

**Cause.** Events are counted in the last record, and a new chain has none.

**Fix.** The board signs the count with `programme --used N`, and `new-chain` asks for it. The console, the leader and the auditor all add it.

**What is left.** A board that skips that step. `new-chain` can't count for itself, since the nodes are stopped and a lost ledger is one reason to run it.
Taking the month for used up would refuse a supplier's ordinary events, which is worse than one too many.

**Test.** `test_they_do_once_the_board_has_said_how_many_were_used`. `test_two_chains_of_one_month_share_its_events` skips the step, and is expected to fail.
