# N121: a `take_outlook` that hung stopped its host for good

Status: fixed

**How it showed.** An independent tester found it on real processes. The call blocked once. The host took no more part, never marked its setpoints stale, and did not stop on SIGTERM.

**Cause.** It was the one call into custom equipment with no limit on its time, and a host has one worker.

**Fix.** It has the limit of a read. One that outlasts it is ended, so that it can't put an old outlook in the place of a later one. The tester's case then lost no interval.

**Test.** `an_outlook_that_hangs`, in `tests/services/test_custom_equipment.py`, which failed before.

**Cost.** One more thread for each read.

An independent tester ran the first case again, which held, and found no way round the fix by reading. The test fails without it.
