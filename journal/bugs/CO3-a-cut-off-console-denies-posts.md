# CO3: a console that was cut off from etcd denied confirmed posts, with 200

Status: fixed. Found by an independent test of the pass, the commit and failover.

**How it showed.** Four intervals after the posts were confirmed, a follower answered with no price, nomination, event or outage. Cancelling the running event there got 404.

**Cause.** The console still counted as whole while it could not read the ledger, for the sake of the reissued schedule.

**Fix.** Requests about posts read the store, and get 424 if that or the ledger can't be read.

**Test.** `tests/console/test_two_consoles.py`.

**Cost.** Those routes have no answer while the store is away.
