# N945: a car whose stamps were slow was cut to zero

Status: fixed

**Found by.** An independent test of homes, on real processes.

**How it showed.** It averaged 0.1 kW, with room for 7.4.

**Cause.** Its reading was held against the command at its stamp, so each start looked like disobedience.

**Fix.** The guard holds it against every command from its stamp until it came.

**Test.** `test_a_car_whose_stamps_are_slow_is_not_cut_for_starting`, in `tests/devices/test_obedient_devices.py`.
