# S21: a member with a read error never rejoined, and one killed in mid-rejoin needed three copies

Status: fixed

**How it showed.** With `EIO` from its old log, a member started over for ever. After a blackout the other two waited for it,
and logged nothing. A member that was killed just before it deleted its old copy began a third beside the two.

**Cause.** Any error in reading the log ended the attempt before the member said that it waited. And a rejoin always kept
both the verified copy and the most complete one.

**Fix.** A bad sector is damage: the replica is set aside, and the member rejoins. Any other error still holds the member
back, since its disk may be intact, but the others now name it. A member that joins two serving members drops its unverified
copy, once they have committed its admission and so hold all that it did.

**Test.** `tests/etcd/test_keeping_disks.py`: `whose_old_log_cant_be_read`, `say_whom_they_wait_for` and
`never_holds_three_copies`. All failed before.

**Cost.** None. A member that joins a lone founder still keeps both of its copies, as its newest records may be on only one
other disk. If it has no room for a third, the founder invites the other member.

An independent review read the change and its test, and found no way round it. It ran no attack of its own.
