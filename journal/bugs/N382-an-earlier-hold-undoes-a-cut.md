# N382: after a restart in an outage, the hold of the interval before undid a gate's cut

Status: fixed

**How it showed.** An independent tester found it on real processes, in attacking [N291](N291-restart-before-a-deadline-in-an-outage.md). A cloud at a gate cut a held 2 kW of solar to 0.5, and the home restarted before that gate's deadline.
It was told 0.5, then 2, and 0.5 again at the deadline. A device that had been let go at that gate, as silent or expired, got its old setpoint back in the same way. With no restart, the cut stayed, and the silent device stayed on its default.

**Cause.** Two seconds after its start, a host holds for the newest interval whose deadline is over. That hold knew nothing of the later gate, by which the setpoints had been taken up.

**Fix.** That first hold is left out if the devices have taken up their setpoints in a later interval. The tester's cases now change only once.

**Test.** `test_n382_*` in `tests/devices/test_restarts.py`. The first failed before.

**Cost.** None seen.

An independent review read the fix, and found nothing new. It did not run it on real processes. Its tests fail without the fix.
