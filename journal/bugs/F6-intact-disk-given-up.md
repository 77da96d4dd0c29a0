# F6: an intact etcd disk was given up for one that held less

Status: fixed

**How it showed.** After a blackout one member was behind, one was rolled back, and the third had all 13 confirmed
records. Its founding port was busy. After three failed starts it called itself damaged, and the ledger served 10 records.
A single crash of etcd did the same, and Go crashes when memory is short.

**Cause.** A failure to start, or a crash, was taken for proof of damage. A damaged member is passed over.

**Fix.** Only what is read from a disk shows it to be damaged. A member whose etcd does not start gives way to one whose
log is as complete, and otherwise is waited for. The others log whom they wait for. Its rank stays what it was before its
first attempt, since founding lengthens a log. A replica on which etcd crashed is still set aside, not deleted.

**Test.** `tests/etcd/test_keeping_disks.py`: `the_only_disk_with_the_newest_records`, with a busy port and with crashes.
Both served 10 of 13 before. `gives_way_to_one_that_holds_as_much` guards the other side.

**Cost.** Availability. If after a blackout the only disk with the longest log is so broken that etcd can't open it, the
ledger waits until the operator moves that disk aside. The same holds if its supervisor was restarted after a failed founding.

**Not changed.** A disk that is shown to be damaged is still passed over if the other two are intact. If one of those was
also rolled back, the newest records are then only in the replica that was set aside, and in the hosts' journals.

An independent attack cut the end off the database of the member with the longest log, as a leader's is if the power fails while it writes. The ledger then waited for
ever, although both other disks held every record. It could have hung `test_a_truncated_database_is_set_aside` too, on a rare run. A database says how long it should be, so a
member now reads that from the disk (`although_its_log_is_the_longest` in `test_w4_damaged_replica.py`, which failed before). Other damage on which etcd only crashes
is still waited for, so `hushgrid chaos` with `damage` can meet it. No campaign in the tests damages a member's disk.
