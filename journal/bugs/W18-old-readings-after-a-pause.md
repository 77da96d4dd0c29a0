# W18: after a pause, old readings were dated as new

Status: fixed

**How it showed.** The agent was stopped for 43 s, and the broker gave up on it after 30. On waking it took a state of charge of 60% for the present one, and discharged a battery that was at its reserve.

**Cause.** A reading was dated when it was taken from the socket. The same held for one that had waited in a paused broker, and for a SunSpec answer that came just before a pause.

**Fix.** Once the MQTT bridge has not run for 2 s, it dates messages from when it last ran. That ends when the broker has answered a request, since the answer comes behind all that was waiting.
A SunSpec reading is dated when it was asked for. Ages are now by `CLOCK_BOOTTIME`, which goes on while the computer sleeps; no test covers a sleep.

**Test.** `tests/devices/test_time.py`: `early_in_a_pause`, `paused_broker`, `sunspec_battery_gave`.

**Cost.** After a pause longer than `silent_after_s`, a device is silent until it next reports. The broker gets one `UNSUBSCRIBE` after each pause. A reading younger than `silent_after_s` is still used, as it is without a pause.

An independent attack stopped a real agent and its broker together for 10 s, and silenced the sensor meanwhile. The battery was let go, and rejoined with its next reading.
