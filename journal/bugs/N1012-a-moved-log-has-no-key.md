# N1012: a replica whose log moved had no key to it

Status: fixed

**Found by** an independent test of the fixes to revocation, on real processes. No release had it.

**How it showed.** The runbook's steps left the auditor unable to start.

**Cause.** Only a renewal wrote `ledger-client.pem`.

**Fix.** Any change writes those that are missing, and `chain` says what to copy.

**Test.** `test_a_replica_whose_log_moves_to_an_etcd_gets_a_key_to_it`.
