# N722: rounding to whole amps was taken for a car's ceiling

Status: fixed

**Found by.** An independent test of clients and connectors, on real processes.

**How it showed.** The car stayed at 7 A, with room for 32.

**Cause.** It was judged against the command before rounding.

**Fix.** Any current down to the whole amp below follows a command. That covers the blueprint too.

**Test.** `test_rounding_down_to_whole_amps_is_not_taken_for_a_cars_ceiling` in `tests/devices/test_measured_limits.py`.
