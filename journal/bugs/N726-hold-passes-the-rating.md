# N726: an agent that was left out for its rating held more than it

Status: fixed

**Found by.** An independent test of clients and connectors, on real processes.

**How it showed.** Three units held 900 kW, on a rating of 400.

**Cause.** Each device was cut to the rating, and not their sum.

**Fix.** The sum is cut, as for an envelope. If duties alone pass the rating, those devices hold nothing, as a single one did.

**Test.** `test_the_devices_of_an_agent_that_is_over_its_rating_hold_within_it_together` in `tests/services/host/test_known_limits.py`.
