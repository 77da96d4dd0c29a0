# CO8: a new leader published a shortage of the wrong size

Status: fixed

**Found by** an independent test of the core under faults, on real processes.

**How it showed.** One cell was late, and the leader died just after it had saved the totals without that cell. Its successor published a shortage of 120 kW, for a true 178.

**Cause.** That a cell was lacking was kept only in the first leader's memory.

**Fix.** [No totals are saved without a late cell](../design/doubt.md), so there is nothing to remember.

**Test.** `test_nor_does_the_next_leader_publish_a_surplus_without_it`.
