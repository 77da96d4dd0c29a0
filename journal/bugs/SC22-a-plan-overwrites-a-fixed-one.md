# SC22: one day's plan overwrote the next day's fixed one

Status: fixed. Found by an independent test of the schedule, the plan and events.

**How it showed.** With a period of 15 minutes, fixing the Sunday on which clocks change made Monday's fixed plan a draft again.

**Cause.** A day's last period ran into the next day, and a period counted as fixed only if a fixed one had the same start. A change to a zone at :45 did the same.

**Fix.** A draft is cut at its day's end, and wherever a fixed period overlaps it. An event that sheds across two grids of half hours takes the lower figure of each overlap.

**Test.** `test_a_day_whose_last_period_is_short_leaves_the_next_days_fixed_plan_alone` and the one after it, in `tests/console/test_plan.py`.

**Cost.** None.
