# N262: after a restart, `base` was given its newest reading as a fresh setpoint

Status: fixed

**How it showed.** The outside check found it in `storm_brief`, with seed 7201, and an independent tester repeated it on real processes. A home had bid 0.5 kW of `base`, and restarted while that read 3 kW.
Its setpoint was then 3 kW, marked fresh. Nothing follows that setpoint, so no device moved. The check excuses it just after a fault, but here the record came 27 s after its gate.

**Cause.** A setpoint that is taken up is cut to its device's present limits. Those of `base` were its reading.

**Fix.** `base` keeps the setpoint that it had. The fuse still goes by the reading. The tester's case then stayed at 0.5 kW. The lane was not run again.

**Test.** `base_keeps_its_setpoint`, in `tests/devices/test_restarts.py`, which failed before.

**Cost.** None seen.

The same run lost an interval to `too_few_homes`, which has another cause. Every node had been restarted shortly before that gate, on a machine whose cores were full. That was not repeated.

An independent review read the fix, and found nothing new. Its test fails without it.
