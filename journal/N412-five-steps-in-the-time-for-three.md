# N412: in an inspected cell, a very slow host of several agents is always left out

Status: open

**How it showed.** An independent tester found it, in the simulator. In a fleet of several cells, a host of two homes lagged by 4 or 5 s. Without ratings it was left out once, and with them in every interval. At 3 s it was left out once either way.

**Cause.** A cell has 20 s for a pass, and a slow host gets at most half of what is left for each reply. [The inspection](L1-one-member-sets-the-price.md) makes five steps of three.

**Why it is open.** No fix was tried in code. The leader's patience with every cell would have to grow too, or it would give up on the whole cell for that host's sake.

**Test.** `test_a_shared_host_that_lags_by_four_seconds_is_left_out_of_its_cell_only_once`, in `tests/findings/test_n411_a_slow_inspection.py`, is expected to fail with ratings.
