# CO7: a cell whose proofs could not reach the auditor never moved

Status: fixed

**Found by** an independent test of the core, with a wrong MTU on one concentrator's way to the auditor. Every price was 4% off.

**Cause.** `has_an_auditor` said only that a link was open. The stuck link was opened again at once, and the auditor's small answers passed.

**Fix.** A cell says that it `awaits_the_auditor`, and moves if that takes far longer than the other cells' whole sums. A cell that is late for any other reason moves once:
see [the design](../design/stuck-cells.md). On real processes the first record came after 12 s with every home, and the next at once.

**What it costs.** The interval in which the fault begins takes about 12 s.

**Test.** `test_a_cell_whose_proofs_do_not_reach_the_auditor_moves` and `test_a_cell_whose_total_is_withheld_moves_once` in `tests/protocol/simulated/test_stuck_cells.py`.
