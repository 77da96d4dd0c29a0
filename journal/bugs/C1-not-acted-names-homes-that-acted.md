# C1: after a restart, `not_acted` named homes that had acted

Status: fixed

**Found by** an independent test of the core under faults.

**How it showed.** The coordinator and a concentrator went down after every home had acted. The coordinator came back after the next
deadline, and its stale record named that concentrator's 30 homes, which lost their pay.

**Cause.** Who had acted was only in the leader's memory. Its successor wrote the overdue record before those cells had a concentrator.

**Fix.** Between gates the leader saves the confirmed agents beside the ledger, signed and under the record's hash, and a successor
starts from those. Waiting alone would not do, since a host or its broker may be down by then. If some are still unheard, a new
leader's first stale record also waits until their cells can have moved: 6 s, or 12 s from its own start.

**Cost.** One small write to the ledger's store in most intervals. None is made within 2 s of a gate, or without a period.

**Test.** `test_a_leader_that_is_back_after_a_deadline_names_nobody_who_acted_though_others_are_away`.
