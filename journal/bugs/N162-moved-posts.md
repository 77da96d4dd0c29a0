# N162: moving the ledger dropped the posted prices, and moving back revived old ones

Status: fixed

**How it showed.** An independent tester found it, on real processes, by the runbook's "Moving the ledger". A price of 55 was posted, and after the move to etcd records cleared at the config's 100.
Then 77 was posted. After the move back to SQLite they cleared at 55, with no warning.

**Cause.** A backup held only records. The old `ledger.db.grid` was still in its place, and counted again.

**Fix.** A backup holds what is posted, in a table of its own. A restore merges it with the target's: the orders of both, the later reading, and the prices of whichever had prices posted last.
So an old backup replaces no newer price. A target with more records than the backup takes nothing.
After a loss the backup's prices may be superseded ones. So the console warns `prices_missing` if a record that the backup lacks was committed before the restore, until prices are posted again.

**Test.** `tests/console/test_restored_posts.py`. Four of its five tests failed before. The other guards against the fix going too far.

**Cost.** Two more fields in what is posted, and one more table in a backup. After a lost store, the backup's prices stand in where the config's did.

**What is left.** Prices that were posted after the backup, and lost before any later record, are not missed. The runbook says to post prices again after a loss.
A move by a `.jsonl` export, or by an earlier release's backup, still carries no posts.

**An independent attack** found two more ways for a restore to keep the wrong prices: [N231](N231-restore-keeps-the-wrong-prices.md).
