# The ramp limit made a step when homes left or returned (also KN22)

Status: fixed

**Found by** an independent test of the schedule, plan and relief, and for homes that leave the project's own manual.

**How it showed.** A gateway of 200 kW came back, and the import fell by 130 kW, with a limit of 70.

**Cause.** The band was centred on the net power of other participants, so those homes counted twice, or not at all.

**Fix.** The bid is fitted to the participants before any total is opened. See [the design](../design/turnover.md).

**Test.** `tests/protocol/simulated/test_import.py`, `test_homes_that_leave_and_return_move_nobody_else`, and `tests/console/test_closed_loop.py`.

**Cost.** When many homes leave or return at once, the price may stand still for one interval.
