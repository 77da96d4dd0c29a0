# N150: a reading that was old, but not yet silent, took a device past its limits

Status: fixed

**How it showed.** An independent tester found it, on real processes. A battery with a reserve of 30% ended at 29.4% if it reported once a minute, and at 26.8% if its sensor was silent for 9.5 minutes.
No problem was shown. A full battery, a room, a generator's ramp and a car's departure shared the fault.

**Cause.** Any reading younger than `silent_after_s` was bid as if it were of the present. So the energy that had been commanded away since was offered again.

**Fix.** A model is told each reading's age (`Outlook.age_h`), and bids only what is safe whatever the device has done since. A battery takes that time at full power off both ends.
A room may have been unheated, or heated flat out. A generator takes the age off its time to ramp, and a car off its time to leave. A reading of up to a second counts as present.

**Test.** `tests/devices/test_old_readings.py`. All 13 cases fail without the fix.

**Not chosen.** Counting on what the device was told. Readings often stop because the broker is down, and then commands stop too.

**Cost.** Old readings make narrow bids. With one that is a minute old, a 5 kW battery keeps 0.08 kWh back at each end, and a generator offers 80% of its ramp.
A generator whose reading is a whole interval old is bid at that reading. A sensor that repeats an old value can't be told from a new one, and an added kind of device must use `age_h` itself.

An independent tester ran the first case again: with old readings the battery ended at 30.00%. Reading each model for late bids and restarts found nothing new.
