# N1203: a load point that was removed from evcc counted for good

Status: fixed

**Found by.** A review of the code, and then shown on real processes.

**How it showed.** Its last power stayed in the meter's sum. If its topic was cleared, the meter read nonsense until a restart.

**Cause.** The optional parts of a sum never expired.

**Fix.** Each counts for `silent_after_s`, and only if it is a number.

**Test.** `test_a_load_point_that_is_removed_or_cleared_stops_counting`, in `tests/devices/test_evcc_as_a_meter.py`.
