# TC3: a coordinator's slow clock dropped every dated reading from MQTT

Status: fixed. Found by two independent tests, of clocks and of devices.

**How it showed.** Fresh records had `meter_stale` and the old residual, while the meter published each second.

**Cause.** A stamp was cut to the machine's time, and then held against the market's gate.

**Fix.** A stamp is cut only if it is ahead of the market's time too, and the wait before a gate goes by that time.

**Test.** `test_a_slow_clock_drops_no_reading_that_has_its_true_time` in `tests/services/test_meter.py`.

**Cost.** None.
