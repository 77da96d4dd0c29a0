# V8: a small tank was heated past `max_c`

Status: fixed

**Found by.** An independent test of a home over MQTT, on real processes.

**How it showed.** It reached 52.4 C, with a limit of 50.

**Cause.** Near `min_c` it ran for a whole interval.

**Fix.** It bids the heat that fits, and is switched off once its reading, plus the heat since, is at `max_c`.

**Test.** `test_a_small_tank_is_heated_only_to_its_limit_and_is_counted_so` in `tests/devices/test_measured_limits.py`.
