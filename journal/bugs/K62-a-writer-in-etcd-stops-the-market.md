# K62. Whoever can write to etcd stops the market

Status: open

- **Found by** the outside check's lane `etcd_thief`.
- **How it showed.** After a record is deleted, every member stops.
- **Cause.** Each takes that for damage to its own disk.
- **Why it is open.** Members that set their disks aside unaided would go on with only what the auditor has, which is five weeks, and the writer could do it again at once. A person must revoke its key in any case. No fix was built.
- **Test.** `test_the_ledger_still_serves_after_a_client_has_deleted_a_record` is expected to fail.
