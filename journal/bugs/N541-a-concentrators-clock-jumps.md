# N541: one jump of a concentrator's clock could leave its cells out of an interval

Status: fixed

**How it showed.** A developer found it in the simulator, with `hushgrid simulate --seed 9420041 --cells --grid --ratings`. The auditor was down for 14 s of a deadline of 25, and then a concentrator's clock jumped in the pass.
The record was fresh and right, but lacked 38 healthy homes of 56. It needs no ratings, and no short deadline if under 40% of the agents are lost.

**Cause.** Since [N340](N340-a-suspended-machine.md), a concentrator whose clock jumps begins a new life, so its homes miss that pass as if it had died. The leader runs the pass again only if it lacks 40% of the agents, and there is time.
The campaign excuses those homes when a concentrator dies, but not when its clock jumps. It has been left so.

**Attempt.** The leader ran the pass once more for any cell that it had lost, as it does for one that was unheard ([N181](N181-cell-cut-off-for-a-pass.md)). That mended the test below, and the tests of cells passed.
It did not mend the seed, whose second pass failed too. And every death of a concentrator then costs all cells a second pass. With the cell's hosts down as well, a record took 15 s in place of 0.1, and gained nobody.
N340's fix stays, since a suspended machine could otherwise pass off an old record as fresh.

**Fix.** It is the same bug as [N500](N500-a-concentrators-clock-jumps.md), which has the fix: in a pass, the concentrator asks for the time, and goes on if it did not sleep.

**Test.** `tests/protocol/clocks/test_jumps.py`, which failed before.

**An independent attack** saw its test fail without the fix. With a slow auditor the cells were still lost: [N642](N642-a-slow-auditor-cost-a-cell.md), since fixed.
