# S20: after a blackout, a slow copy of the ledger was begun again and again

Status: fixed

**How it showed.** Raft's ports were reached through a slow relay, so that a copy took 25 s. The members gave it up with
`all members are up, but find no quorum`, founded again, and copied again from the start.

**Cause.** A founder and its first joiner have no quorum until the copy is whole, and the members waited a fixed 10 s for
one. They doubled that each time, but each member for itself.

**Fix.** Each member's status says when etcd last wrote to its unverified copy. The wait begins anew whenever that changes.

**Test.** `tests/etcd/test_keeping_disks.py`: `a_copy_that_takes_25_s_is_not_begun_again`. It took 165 s and failed before, and
takes 50 s with its set-up now.

**Cost.** One more field in the members' status. Members of an earlier release ignore it.

An independent review read the change and its test, and found no way round it. It ran no attack of its own.
