# I2: the ledger showed when a tightly rated home's car was plugged in

Status: fixed

**Found by.** An independent test of privacy, on real processes.

**How it showed.** `left_out` named the home in just those intervals.

**Cause.** A bid that could pass the rating was refused whole.

**Fix.** A home cuts its bid to its rating. It is still left out if load that it can't steer passes the rating. A host cuts a gateway's bid likewise, as it does for an envelope.
It refuses one of over four times the rating: a car of 11,000 kW that was cut to 100 would put the ledger off by 89 kW.

**Left.** No bid within the rating is true of a home that passes it at any price. Such a home can only be left out, or have the ledger count less than it draws.

**Test.** `test_a_bid_is_cut_to_its_homes_rating_so_that_nobody_sees_it_left_out` in `tests/devices/test_measured_limits.py`, and `gateways_home_bids_over_its_rating` in `tests/services/test_ratings.py`. `at_any_price` there is expected to fail.
