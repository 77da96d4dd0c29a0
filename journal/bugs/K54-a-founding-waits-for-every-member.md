# K54. With one member down, a second's restart stops the ledger

Status: open

- **Found by** a reading of the manual.
- **How it showed.** The ledger is unavailable until the third is back.
- **Cause.** A member that restarts trusts no disk of its own, and a founding waits for all three.
- **Why it is open.** A record is confirmed on two disks. If the absent member has one and the restarted member's was put back, the two that are left read just as if the record had never been written. The auditor could give a record back, but the same supervisor runs the auditor's own log, which nobody can.
- **Failed attempt.** We let two waiting members found while the third was out of reach. On real etcd, a member with 10 records and one with an empty or old disk then served, although 50 had been confirmed: both cases of `test_a_lagging_member_and_a_forgetful_one_wait_for_the_complete_one` failed. Readers would see the ledger go back until a leader had restored it. A wait is better than that, so it was taken out.
- **Test.** `test_two_members_with_whole_disks_go_on_while_the_third_is_down` is expected to fail.

**Since then** an operator can let the two go on, by [an override](../design/two-members-wait.md). That test has been [replaced](../tests-replaced/two-of-three.md).
