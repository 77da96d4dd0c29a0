# SC7: a running hour's verdict was wrong wherever its cap changed

Status: fixed. Found by an independent test of the schedule, the plan and events.

**How it showed.** Each cap was met exactly, and six readings in a row said `over`.

**Cause.** The mean cap had the running interval, which has no reading yet.

**Fix.** The verdict goes by the caps of the intervals that have ended.

**Test.** `test_a_running_hour_is_judged_by_the_caps_of_its_ended_intervals` in `tests/console/test_events.py`.

**Cost.** None.
