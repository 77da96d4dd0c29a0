# N951: a frozen meter counted as live if its stamps were ahead

Status: fixed

**How it showed.** An independent test of the connectors, on real processes: with stamps an hour ahead, ten intervals of one repeated message raised no alarm.

**Cause.** A stamp that is ahead was cut to the present, each time.

**Fix.** A reading that repeats such a stamp is as old as the first that had it. That holds for a home's sensors too.

**Test.** `test_a_frozen_sensor_grows_old_though_its_stamp_is_ahead`.
