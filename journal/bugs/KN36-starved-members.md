# KN36: starved etcd members took each other for lost

Status: fixed

**Found by** two of ten runs of `tests/etcd/test_lost_member.py` on a starved machine.

**Cause.** A call for another member's status had 1 s.

**Fix.** Each miss doubles that, up to 4 s, and a slow answer keeps it at twice what it took. After a miss of 4 s it starts over.

**What it costs.** While a member is frozen or has lost its power, a look at the others takes 2.3 s on average, and took 1 s.

**Test.** `tests/etcd/test_status.py`.
