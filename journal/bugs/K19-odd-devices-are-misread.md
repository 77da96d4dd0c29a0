# K19: odd devices were misread

Status: partly fixed

**Found by.** A review of the project's own docs and journal.

**How it showed.** A stray Modbus answer of the right length passed. 15 W sent as kilowatts is bid as 15 kW, and reported. A waiting car that its owner stopped by card is started again.

**Cause.** The library numbers no requests. The other two give the same messages as a backup heater, and as a charger that stops at 0 A.

**Fix.** Requests get random numbers, and an answer with that of an earlier one is refused. The other two are left, since the opposite guess passes the fuse, or leaves a car empty.

**Test.** `test_a_stray_answer_of_the_right_length_is_not_taken` in `tests/devices/test_field_reports.py`. Each of the other two has a test there that is expected to fail.
