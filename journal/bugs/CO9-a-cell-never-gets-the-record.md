# CO9: a cell that was cut off after its total never got the record

Status: fixed

**Found by** an independent test of the core. 36 to 49 homes that a fresh record counted got no setpoint.

**Cause.** After a delivery a cell moved only if none of its hosts was up. A host with a complaint such as `no_bids` always counted as up.

**Fix.** That count is no longer used. The concentrator says `is_cut_off` when it has no broker, or when hardly any host of the pass has answered the record.
On real processes the cell moved 10 s after the gate, and every counted home acted.

**What it costs.** If over seven eighths of a cell's homes go down just after a pass, the cell moves once in vain.

**Test.** `test_a_cell_whose_record_nobody_answers_moves_although_its_probes_come_back` in `tests/protocol/simulated/test_stuck_cells.py`.
