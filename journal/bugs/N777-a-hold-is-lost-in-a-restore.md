# N777: After a restore, a held change of the auditor's key stops the market

Status: open

The first of these two ways is fixed.

**Found by** an independent test of the board's tools.

**How it showed.** Six intervals of six had no record, in either way.

1. The authority was restored during the hold. `recover` said to copy the directory first, and never named `auditor.key`.
2. The backup was from before the service first ran. After `recover`, `replace-auditor-key` was not held, and the service passed it on.

**Cause.** The advice to copy was dropped only while the service ran, and it is stopped for a restore. That it has ever run is noted only in the register.

**Fix.** Neither `recover` nor a later change gives that advice during a hold, and `recover` names the key.

**Tried** for the second: holding such changes after any `recover`. The market went on, but a deployment whose service had never run got holds too,
and its homes could not join until `hand-over`. That was undone. What is left is to note the service in the directory.

**Tests,** in `tests/authority/test_holds.py`: `test_nothing_says_to_hand_out_a_held_directory_before_the_auditors_key`, and
`test_a_change_waits_though_the_backup_is_from_before_the_service_first_ran`, which is expected to fail.
