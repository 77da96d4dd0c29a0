# N871. A revoked replica of the auditor still wrote to the log's etcd

Status: fixed

- **Found by** an independent test of revocations.
- **How it showed.** After its revocation, its files deleted the whole log.
- **Cause.** The documented set-up gave all replicas `client/ledger.key`, which can't be revoked.
- **Fix.** Each replica gets [its own key](../design/keys-to-etcd.md), by the coordinators' mechanism, under another issuer's name.
- **Cost.** The log's members need `auditors.crt`, and restart in turn when a replica's key ends. A deployment of 0.3.0 must replace its shared key by hand, as [H2](H2-revoked-leader.md) shows. `--auditor-etcd-cert` still works, and `init` and `revoke` say what it costs.
- **Test.** `tests/authority/test_replicas_keys_to_etcd.py`.
