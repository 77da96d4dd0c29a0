# N212: with a short period, a cell whose hosts were all down made intervals stale

Status: fixed

**How it showed.** A developer found it in the simulator, while mending [N210](N210-new-leader-and-a-cut-concentrator.md). With two concentrators and a period of 5 or 10 s, intervals were stale although two cells of three were healthy.

**Cause.** Such a cell moves after every interval, since its concentrator may be at fault. A cell that has moved held up the next gate for 15 s, waiting for its hosts.

**Fix.** It waits at most a quarter of the period for the first of them. (`protocol/cell/cell.py`)

**Test.** `test_a_cell_whose_hosts_are_all_down_does_not_hold_up_the_gates`, in `tests/protocol/simulated/test_cells.py`.

**Cost.** With a period under a minute, a cell that moves just before a gate misses that interval if none of its hosts answers so soon.

**Independent attack.** One host that was down still held up the gate when its cell moved: [N270](N270-one-host-down-in-a-cell-that-moves.md).
