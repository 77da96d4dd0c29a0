# CN10: a generator that was 20 to 40% short raised no alarm

Status: fixed

**Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** It ramped at 30% of its rate. Six records in a row were each 1,700 kW too high.

**Cause.** Half a ramp over three quarters of the interval counted as following.

**Fix.** The alarm goes by the whole ramp. After two such gates the unit is bid for an hour at the pace that it kept. That is measured over the second half of its time, since a first try, over all of it, took a ceiling for a slow ramp.

**Test.** `test_one_that_ramps_too_slowly_is_reported_and_then_bid_at_its_own_pace` in `tests/devices/test_tripped_generators.py`.

**Cost.** Nothing that was measured.
