# N270: with a short deadline, one host that was down made an interval stale whenever its cell moved

Status: fixed

**How it showed.** An independent tester found it, on real processes, while attacking [N212](N212-dead-cell-holds-up-the-gates.md). The period was 8 s and the deadline 6 s, and one host was down.
An interval was stale with `deadline` when its concentrator was killed, and another when that came back: four times in four. With no host down, all were fresh.

**Cause.** A cell that has moved held up the gate for 10 to 15 s for its missing hosts, whatever the deadline. N212 shortened that only if all of them are down. The default deadline of 240 s was not affected.

**Fix.** It waits for half the deadline at most, counted from the move. (`protocol/cell/cell.py`) The same run then had 13 fresh intervals of 13.

**Test.** `test_nor_does_one_host_that_is_down_in_a_cell_that_moves`, in `tests/protocol/simulated/test_cells.py`.

**Cost.** With a deadline under 30 s, a host that is slow to dial can miss the interval just before which its cell moved. One new field, in version 8 of the protocol.

An independent attack, on real processes, paused a host for good, with a deadline of 4 s, and killed and restarted its concentrator at other phases. All 13 intervals were fresh, with every other home. The test fails without the fix.
