# N906: a kW that no node had taken is lost with the authority

Status: open

**Found by** an independent test of the fixes to pay, on real processes.

**How it showed.** It was changed with the auditor down and the service stopped. After a restore, `settle` paid the old kW.

**Cause.** Nothing outside the lost disk knew of it, so `recover` can't tell that from no change.

**Fix.** None was built. `invite` warns that no node has the change, and `recover` says to make any such change again. Refusing sheets while the auditor is down would stop a board from preparing its market.

**Test.** `test_a_change_that_no_node_took_is_missed_after_a_restore` is expected to fail.
