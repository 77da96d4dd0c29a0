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
