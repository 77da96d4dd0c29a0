# N880: a retry below a car's least current lifted no cap

Status: fixed

**Found by.** An independent test of [the safe default](../design/a-safe-default-for-homes.md), on real processes. Release 0.3.0 does not have it.

**How it showed.** A car that had taken 2 A stayed at 1.2 kW of 7.4 once it could take more, though it was due.

**Cause.** The step of a retry was met by charging for part of the time, which proves nothing.

**Fix.** A car is retried at its least current or more.

**Test.** `test_a_car_that_drew_less_than_its_least_current_is_retried_at_that` in `tests/devices/test_measured_bids.py`.
