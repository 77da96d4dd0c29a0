# CN7: a restart in an outage's ramp sent a generator back up

Status: fixed

**Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** The record had 0 kW. After a restart the plant was told 2,000.

**Cause.** Only a gate worked out that the outage had begun.

**Fix.** `Generators.watch` does, wherever a bid is made or taken up. A fresh setpoint is taken up as it is, since the plant keeps its own ramp.

**Test.** `test_a_restart_in_the_ramp_before_an_outage_gives_the_same_setpoint` in `tests/devices/test_committed_engines.py`.

**Cost.** Nothing that was measured.
