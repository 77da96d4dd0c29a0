# V3: a car that drew less than it was told was late

Status: fixed

**Found by.** An independent test of a home over MQTT, on real processes.

**How it showed.** A car on one phase of three left 24% short.

**Cause.** Lifting its cap forgot its measured power, so it planned on 11 kW again.

**Fix.** A lifted cap is kept for planning, also for the next stay, until the car has drawn more. A share counts too. A car that has never been seen to charge is still planned by the file.

**Test.** `test_a_car_that_draws_less_than_it_is_told_is_ready_in_time` in `tests/devices/test_measured_limits.py`.
