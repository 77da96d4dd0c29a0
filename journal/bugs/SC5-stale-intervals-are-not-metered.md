# Reports ignored the meter in stale intervals

Status: fixed

**Found by** an independent test of the schedule, plan and relief.

**How it showed.** One stale interval turned a peak of 900 kW into 400.

**Cause.** A reading was worked out from its interval's schedule, and a stale one has none.

**Fix.** The next record's `last_kw` gives it, and is now there with no ramp limit too. Older records that have it are read the same way.

**Test.** `tests/console/test_closed_loop.py`.

**Cost.** From 3,000 homes such a reading may be 100 kW off, except in an event.
