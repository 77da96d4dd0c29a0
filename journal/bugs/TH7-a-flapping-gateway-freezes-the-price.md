# A gateway that came and went froze the price

Status: fixed

**Found by** an independent test of the fix to SC18, which caused it. No release had it.

**How it showed.** With 20 of 200 homes away in every other interval, twelve records had the price 100 beside a wholesale price of 250.

**Cause.** Each gate made a new doubt at the last price, which the doubt before had held.

**Fix.** From the third large change of homes in a row, the leader goes by its guess alone.

**Test.** `test_a_host_that_misses_every_other_interval_does_not_hold_the_price`.

**Cost.** While such homes are unlike the mean, the others make up the difference.
