# KN61: an engine that an island needed stopped

Status: fixed

**Found by** a review of the project's docs, journal and tests.

**How it showed.** It took the price as given, stopped, and caused a shortage.

**Cause.** Its bid to stop offered nothing.

**Fix.** That bid offers to go on, at its cost. If the market takes less than `min_kw` of it, it is `needed`, and stays on for an hour. An offer at the cap would have set that price once an hour.

**Test.** `test_one_that_the_market_can_not_do_without_does_not_stop` in `tests/devices/test_committed_engines.py`.

**Cost.** Once an hour such an engine may be scheduled below `min_kw` for the length of a ramp.
