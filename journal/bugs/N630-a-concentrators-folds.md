# N630: a concentrator could have another cell's hosts blamed and left out

Status: fixed

**How it showed.** An independent tester found it while attacking the fix of [N110](N110-a-false-receipt-in-a-repair.md), which had brought it in. On real processes, one altered concentrator had the generator's host named for a false receipt.
Every interval was a shortage, and the console blamed that host, which was honest and in the leader's own cell.

**Cause.** The leader passed every cell's folds on to the auditor, whichever hosts they named. So a concentrator could spoil its own total, and then give false folds for any host in the fleet.

**Fix.** The leader drops a fold that names a host outside the cell that sent it. The same run was then fresh, and named nobody. A concentrator can still blame its own hosts, as it always could.

**Test.** `tests/findings/test_n630_a_concentrators_folds.py`, which failed before.

**Cost.** None.

**Read** by an independent tester, who saw its tests fail without the fix, and found no way to break it. No new attack was run.
