# N291: a home that restarts between a gate and its deadline holds nothing until that deadline

Status: open

**How it showed.** An independent tester, on real processes, in the runs for [N290](N290-slow-to-report-in-an-outage.md). With the coordinator down, a home was restarted just after a gate.
Its inverter reported at once, but had no setpoint until that gate's deadline. One that was not restarted held 2 kW, its envelope, throughout.

**Cause.** After a restart, saved setpoints are taken up only if their interval is under way. Older ones wait for a record or a hold, and no hold is due before the deadline.

**Test.** The second in `tests/findings/test_n290_n291_a_restart_while_no_records_come.py`, which is expected to fail.

**Not tried.** No fix was run. To take up older setpoints as stale needs the host's rules for a hold: expiry, earlier cuts, and a journal that may be an old copy.
