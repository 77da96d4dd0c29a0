# N853: a kW was lost with the authority and the auditor, unnoticed

Status: fixed

**Found by** an independent test of upgrades and restores, on real processes.

**How it showed.** `settle` paid 2 kW for 9.

**Cause.** Until a hand-over, only those two have a change to the accounts. `recover` took a coordinator's directory for the newest.

**Fix.** If it needs another node's copy, it marks the accounts, and `settle` refuses until a sheet is given with `--restored`. With the service stopped, `invite` says that no coordinator has the change.

**Test.** `test_without_the_auditor_nobody_is_paid_until_the_board_has_given_its_newest_sheet`.
