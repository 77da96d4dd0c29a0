# N1010. After a deleted record, revoking the culprit stopped the ledger

Status: partly fixed

- **Found by** an independent test of the fix of [K62](K62-a-writer-in-etcd-stops-the-market.md).
- **How it showed.** The market went on after the deletion. The revocation then restarted each etcd, and none served again. With one member down, the deletion alone stopped the others.
- **Cause.** Only the scrub excused shared damage, and only if all three members had it.
- **Fix.** One rule covers the scrub and the check after such a restart: the replica was once verified, and every other member that serves has the same damage.
- **Left.** A member whose own process restarts still refuses to copy a replica with a gap, so a second such restart stops the ledger. Nothing puts the record back.
- **Test.** `test_and_after_that_client_is_revoked`, and the case with a member down of the test before it.
