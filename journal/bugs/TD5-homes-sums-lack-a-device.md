# TD5: a home's sums lacked an overloaded or silent device

Status: fixed

**Found by** an independent test of homes and gateways, on real processes.

**How it showed.** The meter read 10 kW, and the page counted 1.

**Cause.** The device was taken off its meter, and not added back.

**Fix.** Every device that a heard meter includes is added.

**Test.** `test_the_homes_own_sum_has_all_that_its_meter_shows` in `tests/devices/test_measured_bids.py`.

**Cost.** Nothing that was measured.
