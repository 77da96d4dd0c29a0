# N500: one jump of a concentrator's clock left its cells out of a fresh interval

Status: fixed

**How it showed.** The simulator found it, with seed 8510550, with cells, in [a run of 2,000 new seeds](../design/simulator.md#new-seeds-at-9e7f43c). Five of the seven healthy homes were left out.

**Cause.** The fix of [N340](N340-a-suspended-machine.md). A concentrator whose clock jumped began a new life, and so dropped its part of the pass.
A leader that starts over runs its pass again, but one that loses a cell goes on without it.

**Fix.** From a gate until its record, a concentrator asks for the time after the first jump too, as it did after a second ([N441](N441-a-clock-that-keeps-jumping.md)). It keeps its pass if it did not sleep.
It now asks again every 0.2 s, since one lost message would otherwise cost the pass.

**Test.** `tests/protocol/clocks/test_jumps.py`: the seed, and `costs_its_cell_nothing`. Both failed before.

**Cost.** The cell stops for a round trip. With no answer in 1 s, or one that says that it may have slept, it starts over as before.

**An independent attack** saw its test fail without the fix. With a slow auditor the cells were still lost: [N642](N642-a-slow-auditor-cost-a-cell.md), since fixed.
