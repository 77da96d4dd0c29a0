# PG18: sums that had stopped rose once more

Status: fixed

**Found by** an independent test of the pages, in a browser on a real deployment.

**How it showed.** They rose a minute after the servers stopped.

**Cause.** The page's copy was renewed only with the next hold.

**Fix.** It is renewed as they stop, once the last reading has been added.

**Test.** `test_sums_that_are_said_to_have_stopped_stay_still` in `tests/pages/test_home_reasons.py`.

**Cost.** Nothing that was measured.
