# N851: `recover` overwrote a newer backup's kW

Status: fixed

**Found by** an independent test of the board's tools, on real processes.

**How it showed.** A box was replaced between the restores of an older and a newer backup. `settle` then paid 2 kW for 9.

**Cause.** A noted change was played as a whole row, which had been made from the older backup.

**Fix.** It is merged with the register's own account, and neither loses a figure or a home.

**Test.** `test_a_change_to_an_older_backup_takes_nothing_from_a_newer_one`.
