# KN11: an outage had no ramp without a report, or on a file gateway

Status: fixed

**Found by** a review of the project's docs, journal and tests.

**How it showed.** Such a generator went from full output to zero at one gate.

**Cause.** The ramp's length came only from a report, and only `hushgrid home` bid its way down.

**Fix.** With no report the ramp lasts an hour. Any host cuts its generator's bid by even steps over the ramp. Refusing an order without a length, as first proposed, would have left gateways with no ramp.

**Test.** `test_it_goes_down_by_even_steps_and_its_neighbour_does_not` in `tests/market/test_outages.py`.

**Cost.** Nothing that was measured.
