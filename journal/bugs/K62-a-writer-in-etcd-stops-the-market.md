# K62. Whoever can write to etcd stops the market

Status: partly fixed

- **Found by** the outside check's lane `etcd_thief`.
- **How it showed.** After a record is deleted, every member stops.
- **Cause.** Each takes that for damage to its own disk.
- **Fix.** A member whose scrub fails first makes the same checks on the others that serve. If they all have the same damage, no disk is at fault and none could mend it. They serve on, and each reports it to the consoles. Records can be appended after an older one is deleted.
- **Left.** The gap stays, and no member can copy such a replica, so a person must still move the disks aside. If the newest record is deleted and its mark is not, the market stops. No rule can prevent that while the writer keeps its key. Members that set their disks aside unaided would keep only the auditor's five weeks.
- **Test.** `test_the_ledger_still_serves_after_a_client_has_deleted_a_record`. Its case of the newest record is expected to fail.
