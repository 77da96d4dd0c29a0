# Before a large step of the schedule, a period missed its mean

Status: fixed

**Found by** an independent test of the schedule, plan and relief.

**How it showed.** With half hours of 300, 300 and 900 kW, the second was 21% short.

**Cause.** The lean aimed at a line that was steeper than the ramp limit, so what it owed could not be made up.

**Fix.** The lean is cut to what the ramp limit can make up in the intervals that are left. It does not lean towards what is above the target.

**Test.** `tests/protocol/simulated/test_import.py`, `test_a_period_keeps_its_mean_before_a_step_that_the_ramp_limit_cannot_take`.

**Cost.** Nothing.
