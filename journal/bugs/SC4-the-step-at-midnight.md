# The step at midnight was in neither day

Status: fixed

**Found by** an independent test of the schedule, plan and relief.

**How it showed.** A step of 300 kW at 00:00 gave a largest step of 0 on both days.

**Cause.** Steps were taken within a day's rows.

**Fix.** A day begins with the last row of the day before.

**Test.** `tests/console/test_days.py`, `test_the_step_at_midnight_is_in_the_day_that_it_begins`.

**Cost.** Nothing.
