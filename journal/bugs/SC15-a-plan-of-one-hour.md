# SC15: after a change of zone, tomorrow's plan had one hour

Status: fixed. Found by an independent test of the schedule, the plan and events.

**How it showed.** Today's plan was fixed in UTC, and the board named Berlin. Tomorrow's had two half hours, and said `fixed`.

**Cause.** A rule for short periods, whose days have several plans, took the fixed hour for the whole plan.

**Fix.** That rule applies only to a day that is longer than a plan may be.

**Test.** `test_after_a_change_of_zone_a_plan_has_its_whole_day_and_keeps_what_was_fixed` in `tests/console/test_plan.py`.

**Cost.** None.
