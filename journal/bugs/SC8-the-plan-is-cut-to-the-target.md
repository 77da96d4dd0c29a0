# SC8: the plan was cut to the peak target, though every reading was above it

Status: fixed. Found by an independent test of the schedule, the plan and events.

**How it showed.** The meter always read 1,000 kW, and the plan was the target of 800. An event that shed 100 kW was said to deliver -100.

**Cause.** The whole forecast was clipped to the target.

**Fix.** Only what the prices add to the usual import is clipped, at the target and at the export limit. A nominated plan is kept within the connection's limits.

**Test.** `test_a_plan_has_what_the_meter_always_reads_even_beyond_the_target` in `tests/console/test_plan.py`.

**Cost.** After the target is lowered, the plan follows it only as the readings do.
