# I2: the ledger showed when a tightly rated home's car was plugged in

Status: fixed

**Found by.** An independent test of privacy, on real processes.

**How it showed.** `left_out` named the home in just those intervals.

**Cause.** A bid that could pass the rating was refused whole.

**Fix.** A home cuts its bid to its rating. It is still left out if load that it can't steer passes the rating. A file gateway's bid is its owner's to cut.

**Test.** `test_a_bid_is_cut_to_its_homes_rating_so_that_nobody_sees_it_left_out` in `tests/devices/test_measured_limits.py`.
