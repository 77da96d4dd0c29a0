# J3: the authority still heeded a revoked replica of the auditor

Status: fixed

**Found by** an independent test of keys and the board's changes, on real processes.

**How it showed.** With only a revoked replica running, a home was enrolled on its word, and commands gave no warning.

**Cause.** The authority checked only the name in the certificate of the server that it called.

**Fix.** Every call checks the register's revocations too, by serial number and by date. That covers joins, the clock and the end
of a hold. Commands no longer ask for a directory to be copied to a revoked replica.

**Test.** `test_a_revoked_replica_confirms_no_join_no_command_and_no_clock` in `tests/authority/test_answers.py`.
