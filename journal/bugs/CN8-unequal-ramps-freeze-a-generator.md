# CN8: unequal ramps and old readings froze a generator

Status: fixed

**Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** It stayed at 1,000 kW at a price of 400, and an outage had no ramp.

**Cause.** The other ramp, times the reading's age, came off its reach.

**Fix.** Only as much comes off as its commands since that reading could have moved it.

**Test.** `test_with_unequal_ramps_and_old_readings_it_still_moves_by_its_slower_ramp` in `tests/devices/test_tripped_generators.py`.

**Cost.** Nothing that was measured.
