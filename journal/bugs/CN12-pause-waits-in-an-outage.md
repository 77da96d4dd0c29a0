# CN12: in an outage, a pause waited for the next gate

Status: fixed

**Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** A battery went on discharging.

**Cause.** Only a changed model made a new bid.

**Fix.** So do the pause and the time of departure.

**Test.** `test_a_pause_counts_at_once_in_an_outage_and_otherwise_from_the_next_bid` in `tests/devices/test_holding.py`.

**Cost.** Nothing that was measured.
