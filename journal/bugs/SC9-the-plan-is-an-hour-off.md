# SC9: after the clocks changed, the plan was an hour off

Status: fixed. Found by an independent test of the schedule, the plan and events.

**How it showed.** A daily peak at 18:00 was planned for 19:00.

**Cause.** Times of day were half hours counted modulo 48, and an event's day before was 288 intervals back.

**Fix.** Both are shifted by `EventRules.clock_shift`. The peaks round an event are grouped by the clock's quarter hours too.

**Test.** `test_a_plan_and_the_day_before_go_by_the_clock_on_the_day_that_it_changes` in `tests/console/test_plan.py`, and `test_the_peaks_round_an_event_are_of_the_clocks_quarter_hours` in `tests/console/test_events.py`.

**Cost.** None.
