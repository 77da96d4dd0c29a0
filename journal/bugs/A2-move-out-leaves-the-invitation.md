# A2: after a restore, `--move-out` left an invitation good

Status: fixed

**Found by** an independent test of members' accounts, on real processes.

**How it showed.** An invitation from after the backup still enrolled a home once its member had been moved out.

**Cause.** Only the accounts said whether a member had an invitation, and the restore had put them back.

**Fix.** `recover` now brings back the accounts. In case no node had heard of the invitation, a register that was ever recovered
also withdraws the open number of a member with no home.

**Test.** `test_moving_out_ends_an_invitation_that_was_made_since_the_backup` in `tests/authority/test_restored_register.py`.
