# V4: a slow generator that was stuck was never reported

Status: fixed

**Found by.** An independent test of a home over MQTT, on real processes.

**How it showed.** Sixteen fresh records were 7% off.

**Cause.** The 3% of slack came on top of the little that half a ramp asks for.

**Fix.** One that has hardly moved is held against its setpoint alone, and its error is not learnt as a share.

**Test.** `test_a_slow_generator_is_reported_if_it_is_stuck_and_only_then` in `tests/devices/test_measured_limits.py`.
