# N871. A revoked replica of the auditor still writes to the log's etcd

Status: open

- **Found by** an independent test of revocations.
- **How it showed.** After its revocation, its files deleted the whole log.
- **Cause.** All replicas share `client/ledger.key`, which can't be revoked.
- **Fix.** None was tried, for lack of time. Each replica needs its own key, as coordinators have. The manual now says how to replace the shared one.
- **Test.** `test_each_replica_has_its_own_key_to_the_logs_etcd` is expected to fail.
