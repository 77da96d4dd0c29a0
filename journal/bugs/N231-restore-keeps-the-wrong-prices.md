# N231: a restore kept the wrong posted prices

Status: fixed

**How it showed.** An independent tester found two cases, on real processes, in attacking [N162](N162-moved-posts.md).

1. A new chain had begun, with the ledger outside `data_dir`. A backup was made, and then 77 was posted. After a restore into the same store, records cleared at the config's 100. N162's fix caused this.
2. An earlier release moved the ledger to etcd, and left a price of 55 behind. Then 77 was posted. After the upgrade and a move back, records cleared at 55, with no warning.

**Cause.** An old chain's posts stay beside the ledger until the new chain's first. The backup held them, and a restore took them for the newer chain's.
And an earlier release dated no prices, so the two tied, and the target's won.

**Fix.** A restore ignores posts that are not for the target's `[timetable]` or, with none, for the ledger's first record.
A backup's prices replace undated ones. Only this release's backups hold any, so those were still in use after the upgrade.

**Test.** The last two in `tests/console/test_restored_posts.py`, which failed before.

**Cost.** None. A backup with no records that is restored into a bare file has nothing to be checked against.

**An independent attack** ran the first case again on real processes, which held, and found no way round the fix by reading.
