# N380: a home that sat out went back to its old setpoints when it restarted

Status: fixed

**How it showed.** An independent tester found it on real processes. A home's meter was silent, so it sat out, and its solar was let go. After a restart an interval later, the solar was told its old 2 kW again, marked stale.
One that was not restarted stayed on its default. That breaks D3.

**Cause.** The host still has the older setpoints. That the devices had been let go was kept only in memory.

**Fix.** A file `let-go` in the node's `data_dir` says so, until the next fresh setpoint. Nothing is taken up while it is there. The tester's case now stays on its default.

**Test.** `test_n380_*` in `tests/devices/test_restarts.py`. Both cases of a restart failed before.

**Cost.** One save when a home begins to sit out. A disk that refuses that, or an older copy of it, still forgets.

An independent review read the fix for a crash between a record and the file's change, and found nothing new. It did not run it on real processes. Its tests fail without the fix.
