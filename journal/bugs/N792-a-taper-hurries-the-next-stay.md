# N792: a taper hurried a car's next stay

Status: fixed

**Found by.** An independent test of the fuse's guard, on real processes.

**How it showed.** After tapering to 1 kW, a car with six hours to spare bought its first interval at 4,980 per MWh.

**Cause.** The next stay was planned on the last power of the taper.

**Fix.** It is planned on the most that the car drew in its stay. That peak is saved with the device's notes, so it outlasts a restart.

**Test.** `test_a_taper_does_not_hurry_the_next_stay` in `tests/devices/test_obedient_devices.py`.
