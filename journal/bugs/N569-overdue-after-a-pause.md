# N569: a console that woke from a pause served an overdue schedule with no warning

Status: fixed

**How it showed.** An independent tester found it on real processes, in one try of three. The coordinator's machine was paused for five periods, and a request that had waited got the old record with no warning.

**Cause.** Warnings are worked out twice a second on another thread, and the request came first.

**Fix.** Each request also asks the clock whether the next record is overdue. The tester's script then had the warning in every try.

**Test.** `test_n569_*` in `tests/console/test_alarms.py`, which failed before.

**Cost.** One more look at the clock for each request.

**Attacked** by an independent tester, who saw its test fail without the fix. Reading found no way past it.
