# After stale intervals the ramp limit made a step

Status: fixed

**Found by** an independent test of the schedule, plan and relief.

**How it showed.** Other load drifted up by 240 kW in eight stale intervals. Then the import jumped by 170 kW, with a limit of 70.

**Cause.** All of the drift was put down to the fleet, and the band paid the fleet to draw it a second time.

**Fix.** The drift is a doubt in the residual, which is settled at the last price. See [the design](../design/turnover.md).

**Test.** `tests/protocol/simulated/test_import.py`, `test_what_the_meter_gains_while_devices_hold_moves_nobody_afterwards`, also for drift that is the homes' own.

**Cost.** A leader that takes over in a stale spell reads 12 records. After a longer spell it goes by the old rule.
