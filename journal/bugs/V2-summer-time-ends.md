# V2: live readings were dropped as summer time ended

Status: fixed

**Found by.** An independent test of a home over MQTT, on real processes.

**How it showed.** The guard was blind: 13.36 kW on a fuse of 9.2.

**Cause.** A local time in the repeated hour was read as the first of the two, and dropped as old.

**Fix.** It is read as the one nearer to now. A sensor whose stamps go back for any other reason, and then keep pace with our clock, is live again within two seconds and a reading.

**Test.** `tests/devices/test_sensor_clocks.py`.
