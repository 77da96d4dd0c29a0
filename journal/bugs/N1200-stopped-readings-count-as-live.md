# N1200: readings that had stopped counted as live for ten minutes

Status: fixed

**Found by.** A review of the known issues, and then shown on real processes.

**How it showed.** After an inverter tripped, a house stayed at 34 A on a fuse of 25. After its meter fell silent and a load came on, one stayed at 58 A on 40. Both lasted all of the 70 s watched.

**Cause.** MQTT has no link to lose, so only `silent_after_s` ended a reading. Even then a silent meter's last reading left room under the fuse, for an hour.

**Fix.** Readings are overdue by their own pace. An overdue source makes no room, and while a meter is overdue only duties are drawn. A battery that is kept to the home's own power stops.
The two houses were then over for 10 and 30 s. It costs cheap hours while a meter is away, and one needless cut if a device slows down more than 2.5 times.
Load beside a duty still goes unseen. See [a safe default for homes](../design/a-safe-default-for-homes.md#readings-that-stop).

**Test.** `tests/devices/test_stopped_readings.py`, and `test_panels_that_trip_unannounced_make_no_room_either` in `tests/devices/test_shared_room.py`.
