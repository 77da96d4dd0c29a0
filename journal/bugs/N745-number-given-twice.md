# N745: after the board's machine was lost, two homes got one number

Status: partly fixed

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** The machine with the authority and the auditor was lost just after a join. The next home got the same number,
and the two kept each other out.

**Cause.** Until the next hand-over, only the auditor knows of a join. `recover` passed over the certificate of a host that no
directory had.

**Fix.** `recover` revokes such a certificate, says so, and retires that host's number. When it goes by `--directory`, it also
revokes by date whatever was signed for the next 64 numbers. Still open: the join itself is lost, and without its certificate its
number is given again, and its broker token stays good. To prevent that, a join would have to wait for a coordinator, which is up
to a period, where `join` waits 60 s.

**Test.** `test_a_home_that_only_a_lost_auditor_knew_of_cannot_pass_for_the_next_to_join` in
`tests/authority/test_restored_register.py`. `test_a_join_outlives_the_loss_of_the_authority_and_its_only_auditor` is expected to
fail.

**Since then** a forgotten home joins again, and that test passes. See [OP8](OP8-two-homes-got-one-number.md) for the number, and [KN3](KN3-a-forgotten-home-with-an-expired-invitation.md) for what is left.
