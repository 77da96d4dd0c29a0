# N450: one altered concentrator stopped the market, by what it said of the cells' moves

Status: fixed

**How it showed.** A lead from reading, run in the simulator with two concentrators. The altered one had a third of the homes.
- It said that a cell had moved 2³¹ - 1 times. The leader's next move overflowed the orders, so no concentrator could read them, and no fresh record followed.
- It named moves that gave it every cell, and then gave no totals. Every interval was stale. With only its own cell, all were fresh without those homes.

**Cause.** Since [N210](N210-new-leader-and-a-cut-concentrator.md) a leader takes the highest count of moves that any concentrator repeats, at any time.

**Fix.** (`protocol/coordinator/cells.py`) The leader does not believe a count of 2³⁰ or more, nor one that gives the cell to the concentrator that says it. The others repeat a true move too.
Once the leader has moved a cell itself, it takes nobody's word for that cell. Otherwise a liar could keep sending it back to a concentrator that is cut off.
A liar can still hand cells to another live concentrator. Doing so every 0.3, 7 or 30 s cost no home an interval.

**Test.** `test_n450_*` in `tests/protocol/simulated/test_cells.py`. Three failed before. False values in a concentrator's other fields were not tried.

**Cost.** If only the concentrator that got a cell remembers the move, a new leader has to find the cut again, as for one that no leader has seen.

An independent attack killed a concentrator and the leader together, on real processes. That cost one interval. It tried no new lie.
