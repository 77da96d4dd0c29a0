# N790: one cut was repeated until an obedient car was off

Status: fixed

**Found by.** An independent test of the fuse's guard, on real processes.

**How it showed.** A car beside the meter, which reports every 30 s, went to zero though 5 kW always fitted. It had too little for 90 of 120 s.

**Cause.** A doubted device's old reading was held against its present command, and the excess was taken off its own room. So each cut enlarged the next. It also counted as disobedient for a minute.

**Fix.** A reading is held only against the commands of its own time. A doubted device still counts at that reading for the others, until its next.

**Test.** `test_a_device_beside_the_meter_is_cut_only_once` in `tests/devices/test_obedient_devices.py`.
