# N720: a meter in parts was dated by its slowest part

Status: fixed

**Found by.** An independent test of clients and connectors, on real processes.

**How it showed.** A cloud counted twice, and a car was cut each time that it started.

**Cause.** The devices were taken off the meter as they had been at that old time.

**Fix.** A sum is dated by its newest part, and silent by its oldest. A stamped reading may be from any time between its stamp and its arrival.

**Test.** `test_a_meter_whose_reading_seems_old_does_not_count_a_step_twice` in `tests/devices/test_measured_limits.py`.
