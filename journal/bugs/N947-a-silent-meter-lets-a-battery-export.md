# N947: beside a silent meter, a battery exported against its setting

Status: fixed

**Found by.** An independent test of homes, on real processes.

**How it showed.** It exported 3.7 kW in all 11 intervals watched.

**Cause.** The home's own use came from the meter's last reading, for an hour.

**Fix.** A battery that its owner keeps to the home's own power is let go from the first gate at which the meter counts as silent.

**Test.** `test_a_battery_that_keeps_to_its_homes_own_use_is_let_go_while_the_meter_is_silent`, in `tests/devices/test_shared_room.py`.
