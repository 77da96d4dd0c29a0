# N1039: an assumed fuse cut the heating beside a car that could not be steered

Status: fixed

**Found by.** An independent test of the fixes to homes, on real processes.

**How it showed.** A pump got 0.57 of 3 kW, while the house drew 5.8 of 17.25.

**Cause.** A fix of [K13](K13-a-home-passes-its-fuse.md) kept room for the heating's duty, and such a car took it.

**Fix.** What that car draws is added to that room.

**Test.** `test_it_leaves_the_heating_its_duty_beside_a_car_that_does_not_obey`, in `tests/devices/test_shared_room.py`.
