# N985: a car that was slower than its file said was late at its first stay

Status: fixed

**Found by.** A review of the project's own docs and journal.

**How it showed.** At a high price, 11 of 12 simulated stays ended 9 to 60% short.

**Cause.** It waited for the last moment at the file's power, and showed its own only then.

**Fix.** A car that has never shown its power draws all that it can, once one of 3.7 kW could wait no longer. It then goes back to waiting. None of the 12 is short.
That cost one or two intervals at any price, once for each file, and nothing if it has charged before then. For a later, slower car, see [N1201](N1201-a-slower-car-is-late.md).

**Test.** `test_a_car_that_draws_less_than_its_file_says_is_ready_at_its_first_stay`, in `tests/devices/test_field_reports.py`.
