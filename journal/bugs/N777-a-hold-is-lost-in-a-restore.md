# N777: after a restore, a change of the auditor's key was not held

Status: fixed

**Found by** an independent test of the board's tools, on real processes.

**How it showed.** Six intervals had no record, in two ways. After a restore during the hold, `recover` said to copy the directory, and never named `auditor.key`. And with a backup from before the service first ran, the change was not held at all.

**Cause.** The advice went by whether the service was running, and only the register knew that it had ever run.

**Fix.** `recover` names the key first. A restored register that has brokers takes it that the service has run. Where it never has, a new pair of brokers then waits for `hand-over`, as the command says.

**Test.** `test_nothing_says_to_hand_out_a_held_directory_before_the_auditors_key` and `test_a_change_waits_though_the_backup_is_from_before_the_service_first_ran`.
