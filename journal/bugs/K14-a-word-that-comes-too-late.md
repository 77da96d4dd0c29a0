# K14: pay is not what members did

Status: partly fixed

**Found by** reading the design of [receipts](../design/receipts.md).

**How it showed.** A home whose line failed between its act and its answer lost that interval's credit. A paused home is credited, and nobody is for a stale interval.

**Cause.** Only the next record could say who had acted.

**Fix.** A home repeats its receipt until a record has it: see [the design](../design/late-receipts.md). A word that reached a leader also [outlasts it](C1-not-acted-names-homes-that-acted.md).

**What is left.** The ledger can't show a pause without telling on the home. And no home has a fresh setpoint in a stale interval, so each other rule pays for something that may not have happened:

| rule | fault |
|---|---|
| Count whoever delivered in the last fresh interval | When opt-outs make an event stale, it pays those who opted out. It also pays for hours in which devices are back on their defaults |
| Leave stale intervals out of the share | One fresh interval of 48 would earn the whole month. It also changes the credits that 0.3.0's manual promises, for ledgers that have been settled |

So the rule stands. `settle` says how many intervals were stale, and a rate that is raised by that share gives exactly the second rule.

**Test.** Those of `test_late_receipts.py`. `test_a_stale_interval_costs_nobody_anything` is expected to fail.
