# TT1: sheets that were given again after a restore lost a confirmed kW

Status: fixed

**Found by** an independent test of the board's tools.

**How it showed.** `recover` brought back a member's 9 kW. The older sheet, given again with `--kw-from` as the manual said, put it back to 3, and the newer one was taken for no news.

**Cause.** A replay with `--kw-from` is not the plain run that it stands for, since that option applies to every row. And an account that was whole ignored only the figures of the same month.

**Fix.** An account that is whole ignores every figure that it has had. Sheets are given again with the options that they had, and `--as-of` names the month if that has passed. We considered reading `--kw-from` differently during a replay, but then a sheet that really had it could not be repeated.

**Test.** `tests/authority/test_restored_register.py`: `test_an_old_sheet_that_is_given_again_does_not_undo_a_kw_that_was_brought_back` and `test_sheets_that_are_given_again_in_a_later_month_pay_as_they_did`.

**Cost.** One more option.

**A second round.** A test of the fix (TF3) found that it dropped a new change for a month to come, if the member had once had that kW. Such a change counts again, and the command says how many rows it has taken for old ones: `test_a_new_change_back_to_an_earlier_kw_is_not_dropped_in_silence_after_a_restore`.
