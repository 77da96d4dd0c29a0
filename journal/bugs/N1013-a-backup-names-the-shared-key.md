# N1013: a restored authority stopped renewing keys to etcd

Status: fixed

**Found by** an independent test of the fixes to revocation, on real processes. No release had it.

**How it showed.** A change of key then shut both replicas out.

**Cause.** The backup's settings still named the shared key.

**Fix.** `renew` writes and names the key for any etcd with TLS. Until `chain` is run again, `revoke` still warns of a shared key, and `auditors.crt` is not rewritten.

**Test.** `test_an_authority_whose_backup_names_the_shared_key_still_renews_a_replicas_own`.
