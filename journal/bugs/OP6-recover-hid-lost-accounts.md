# OP6: `recover` hid that confirmed changes to accounts were lost

Status: fixed

**Found by** an independent test of the board's tools.

**How it showed.** A member was raised from 3 to 9 kW, and the board's machine was lost. After a restore, `recover` said nothing, and `settle` paid 30.00 for 90.00.

**Cause.** Two things passed for evidence that nothing was missing: a `directory.signed` beside the register, which may come from the same old copy, and any one replica that had kept running, though another alone can confirm a change. A backup that was never recovered likewise took any replica's answer as proof that it was whole.

**Fix.** One rule, `Deployment.have_missed_nothing`, serves both: every standing replica must answer, and have run since. We considered trusting a file that is newer than the backup, but Tuesday's copy of the folder beside Monday's backup passes that test on Friday.

**Test.** `tests/authority/test_restored_register.py`: the two tests that end in `does_not_vouch_for_the_accounts`.

**Cost.** A board that has lost only its register, and whose auditor has restarted since the newest change, must give its sheet again with `--restored`.

**A second round.** A test of the fix (TF4) let `serve` sign one join between the restore and `recover`. That version's date then passed for the time up to which all was known. A backup that has signed since its restore now counts only up to its own date: `test_a_join_between_a_restore_and_recover_hides_no_lost_change`. A plain copy can't tell that it is one, so it counts only up to its last change to an account.
