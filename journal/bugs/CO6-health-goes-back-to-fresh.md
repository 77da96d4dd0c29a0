# CO6: `/api/health` went back to `fresh` as an outage ended

Status: fixed. Found by an independent test of the pass, the commit and failover.

**How it showed.** For up to half a second after a stale record was written, `standing` was `fresh`, for the interval before.

**Cause.** It joined the newest records with an older poll of the health.

**Fix.** `standing` and `newest` are taken from the newest records.

**Test.** `test_health_does_not_go_back_to_fresh_as_the_stale_record_comes` in `tests/console/test_reissue.py`.

**Cost.** None.
