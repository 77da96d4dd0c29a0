# Q1: after a cut, the next load was taken for the car

Status: fixed

**Found by.** An independent test of chargers and inverters, on real processes.

**How it showed.** The meter showed 53 A on a fuse of 40 for 26 s.

**Cause.** The car's old reading could explain the meter, and nothing held the meter's own reading against the fuse.

**Fix.** After an overload, a rise of the meter is the house's. If the meter stays over, or is over again, the worst case is assumed. See [only measured power counts](../design/only-measured-power.md).

**Test.** `test_a_second_load_is_not_taken_for_a_car_that_has_yet_to_report` in `tests/devices/test_measured_limits.py`.
