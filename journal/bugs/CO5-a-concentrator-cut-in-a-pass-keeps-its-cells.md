# CO5: a concentrator that lost its brokers in a pass kept its cells

Status: fixed

**Found by** an independent test of the core on real processes. The cell was left out after half of the deadline, and the fresh price was 4% off.

**Cause.** The leader inferred a cut from `unheard_s`. Any word of a host reset that, and a running pass never started it again.

**Fix.** The concentrator says `is_cut_off` when its probes show it, and the leader moves the cell at any moment: see [the design](../design/stuck-cells.md).
On real processes the cell now moved after 9.7 s, and no healthy home was left out.

**What it costs.** If both brokers of a pair are down for over 9 s, their cells move in vain, at doubling intervals. A concentrator sends four probes a second between gates, and sent one.

**Test.** `test_a_cell_whose_concentrator_loses_its_brokers_moves_at_any_moment`, and the test after it, in `tests/protocol/simulated/test_stuck_cells.py`.
