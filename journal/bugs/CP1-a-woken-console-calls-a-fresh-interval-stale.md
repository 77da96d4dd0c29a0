# CP1: a console that woke from a pause called a fresh interval stale

Status: fixed. Found by [a campaign of posts](../design/posts-at-the-gate.md), on real processes.

**How it showed.** A coordinator was paused for 12 s. A request that had waited was then told that an interval was stale, as `deadline`, though it had a fresh record. It was seen once.

**Cause.** By reading, there were two races. A look at the ledger that the pause had cut in two counted as new when it ended. And a request could take the records from before a look, and its freshness from after it.

**Fix.** A look is dated by its start, and a request takes the records after it has checked that date.

**Test.** `test_a_look_that_a_pause_has_cut_in_two_vouches_for_nothing` in `tests/console/test_catching_up.py`, for the first race.

**Cost.** None.
