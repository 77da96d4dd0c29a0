# N502: a cell that had lost most of its hosts got backup neighbours only in the fourth pass

Status: fixed

**How it showed.** The simulator found it, with seed 8510274, with cells, in [a run of 2,000 new seeds](../design/simulator.md#new-seeds-at-9e7f43c). Three of a cell's five homes had crashed.
Three passes lacked cover, and the interval was stale. It looked like [N20](N20-small-cells-run-out-of-passes.md), but has a cause of its own.

**Cause.** Two rules cancelled each other. A cell that loses most of its hosts drops them only the second time ([N84](N84-most-of-a-cell-lost.md)).
And after every second pass that lacks cover, the leader forgives all that were dropped. So the third pass invited the dead again, and backup neighbours step only over hosts that are not invited.

**Fix.** The leader does not forgive after a pass in which a cell kept some of its agents, but lost most.

**Test.** `tests/protocol/clocks/test_jumps.py`: the seed, and `in_the_third_pass`, which took four passes and 14.3 s before, and now three and 9.4 s.

**Cost.** In that case, other hosts that were dropped are forgiven two passes later.

**An independent attack** read the fix, saw its tests fail without it, and played [new seeds](../design/simulator.md#new-seeds-at-1ac335e). It found nothing.
