# N775: R6's fix let an on-or-off step be cut in two

Status: fixed

**How it showed.** An independent test of the fixes to the board's tools and the readers found it. A tank of 4 kW was told 0.89. No release had the bug.

**Cause.** The steps were settled on parted prices, and cut on the true ones, where one tied with the sun.

**Fix.** They are settled again on the true prices, once for each further step.

**Test.** `test_no_step_is_ever_cut_in_two`, on 4,000 random homes.
