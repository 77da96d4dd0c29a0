# KN61: an engine that an island needed stopped

Status: fixed

**Found by** a review of the project's docs, journal and tests.

**How it showed.** It took the price as given, stopped, and caused a shortage.

**Cause.** Its bid to stop offered nothing.

**Fix.** That bid offers to go on, at its cost plus a tenth of the cap. If the market takes less than `min_kw` of it, it is `needed`, and stays on for three hours. An offer at its bare cost was [TH1](TH1-ramp-limit-keeps-an-engine-on.md).

**Test.** `test_one_that_the_market_can_not_do_without_does_not_stop` in `tests/devices/test_committed_engines.py`.

**Cost.** Every three hours such an engine may set that price for an interval, and be below `min_kw` for the length of a ramp. Give it no `start_cost` to avoid that.
