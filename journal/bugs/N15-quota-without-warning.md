# N15: nothing warned before etcd's quota stopped the ledger

Status: fixed

**How it showed.** Three members with a quota of 64 MiB were filled to 82%, and reported nothing. At the quota etcd refuses every write, so no record can be committed.

**Cause.** Nobody compared the database with the quota. And a report is itself a write, so at the quota it comes too late.

**Fix.** Each time that a member has verified its replica, it reports if its database is at three quarters of `quota_gib` or more. `status`, the console and `HushgridLedgerReplica` show that as a warning.
It ends once the quota is raised.

**Test.** `tests/etcd/test_quota.py`, which failed before.

**Cost.** One more request for each walk of the ledger. An etcd of your own, which these members do not run, needs its own alert.

An independent review, by reading, found no way round it. A walk of a year's records takes about a quarter of an hour, so that is how late the warning can be.
