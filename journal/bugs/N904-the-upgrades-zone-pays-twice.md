# N904: the upgrade's `zone` paid an event twice

Status: fixed

**Found by** an independent test of the fixes to pay, on real processes.

**How it showed.** 0.3.0 settled January in UTC, and February then began an hour sooner.

**Cause.** 0.3.0 noted no settled month.

**Fix.** The first `zone` takes last month as settled in UTC, and says so.

**Test.** `test_the_first_zone_leaves_last_month_as_an_earlier_release_settled_it`.
