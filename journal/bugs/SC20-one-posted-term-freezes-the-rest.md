# One posted term froze the others

Status: fixed

**Found by** an independent test of the schedule, plan and relief.

**How it showed.** After a post of `export_spread`, a lower `limit_kw` in the config was ignored.

**Cause.** The controls kept a copy of all terms.

**Fix.** They still do, for older nodes, and a further field lists the keys that nobody posted. Those follow the config.

**Test.** `tests/console/test_nominations.py`, `test_a_term_that_nobody_posted_still_follows_the_config`.

**Cost.** Terms that 0.4.0 recorded don't say which keys were posted, so they stay whole until a `DELETE`.
