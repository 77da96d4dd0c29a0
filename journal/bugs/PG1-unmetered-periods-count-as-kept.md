# Periods that were not metered counted as kept

Status: fixed

**Found by** an independent test of the console's page.

**How it showed.** With the meter stopped, two nominated half hours were shown as kept exactly.

**Cause.** The scheduled import stood in for the reading.

**Fix.** Such a period is unknown. The API counts them, and the page says so.

**Test.** `tests/console/test_days.py`, `test_a_period_that_was_not_metered_is_not_counted_as_kept`.

**Cost.** `deviation_kwh` can be null.
