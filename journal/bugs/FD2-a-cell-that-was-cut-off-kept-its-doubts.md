# FD2. A cell that was cut off kept its doubts until the deadline

Status: fixed

**Found by** an independent test of the faster waits, on real processes, at dd145c51. No release had it.

**How it showed.** 1.3% of the homes died at a gate. While the leader waited for them, one concentrator lost its brokers. The record was stale.

**Cause.** A cell that has a total is never moved, since a total used to be final. Its missing homes age only while its route is sound.

**Fix.** After the long wait, the leader has each cell settle its own doubts. The cell then owes a total again, so all the rules for moving it apply. That costs up to 14 s more than a move at once.

**Test.** `test_a_cell_that_is_cut_off_while_the_leader_waits_for_its_dead_moves`.
