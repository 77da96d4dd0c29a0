# A relief is slow where a few homes have cars and the rest small loads

Status: open

**Found by** an independent test of the fix to SC2.

**How it showed.** With a limit of 30 kW, the load was 43, 43, 36, 36, 32, 32 and 31. Release 0.4.0 took nine intervals.

**Cause.** The small loads all take the first step and are then spent, so the measured share is too high for the next.

**Not tried.** Weighing the newest step most should gain an interval or two.

**Test.** `test_a_relief_is_as_quick_where_one_home_has_a_car_and_the_others_small_loads` is expected to fail.
