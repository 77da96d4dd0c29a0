# N906: a kW that no node had taken is lost with the authority

Status: partly fixed

**Found by** an independent test of the fixes to pay, on real processes.

**How it showed.** It was changed with the auditor down and the service stopped. After a restore, `settle` paid the old kW.

**Cause.** `recover` took any answer of the auditor's for proof that nothing was lacking.

**Fix.** A replica says how long it has run. Only one that has run since the backup, or since the newest directory, vouches for the accounts. Otherwise `settle` refuses until the board has given its sheet again.
That costs the board one command after a restore, if the auditor has restarted since the backup or runs 0.3.0.

**What is left.** A replica that ran, and was out of the authority's reach, can't tell that from a board that made no change. `invite` warns of it.
To refuse sheets then would stop a board from preparing its market, and to doubt every restore would make the nodes' copy useless.

**Test.** `test_a_change_that_no_node_took_is_missed_after_a_restore`, whose case of a replica out of reach is expected to fail.
