# N261: a late record just after a restart left devices unsteered for the interval

Status: fixed

**How it showed.** An independent tester found it on real processes. A home was killed before its record, and started after the next gate, whose record was held up.
It got the older record before its inverter's first reading. The inverter then had no limit until the next deadline, and gave 6 kW on an envelope of 2 kW. A home that was not restarted gave 2 kW.

**Cause.** Only setpoints of the interval under way waited for each device to report. With older ones, a device that had yet to report counted as silent.

**Fix.** Stale setpoints of any interval wait too, until the next gate. Not so in a paused home, whose pause counts from the gate that has passed. The tester's case then stayed at 2 kW, in ten restarts of ten.

**Test.** `reports_after_a_late_record`, in `tests/devices/test_restarts.py`, which failed before.

**Cost.** None seen.

An independent attack saw the test fail without the fix. It then restarted homes while no record came at all, and found [N290](N290-slow-to-report-in-an-outage.md) and [N291](N291-restart-before-a-deadline-in-an-outage.md).
