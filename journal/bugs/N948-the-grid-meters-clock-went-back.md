# N948: a grid meter whose clock was set back was not followed again

Status: fixed

**How it showed.** An independent test of the connectors, on real processes: ten intervals later the price was 100 for 502. Records did say `meter_stale`.

**Cause.** Only a home judged a sensor's stamps by their pace.

**Fix.** Both use the same `SensorClock`. A coordinator that starts later can't tell such a meter from a slow line, and says `meter_stale`.

**Test.** `test_a_meter_whose_clock_is_set_back_is_followed_again`.
