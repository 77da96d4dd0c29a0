# KN2: two etcd members started on a copy, and lost confirmed entries

Status: fixed

**Found by** a review of the promises that had become weaker.

**How it showed.** Two members stopped together, and one's disk was copied. That one went on with the third. Later it was put back to the copy, and started with the second. Their logs agreed, so they served without the newest entries.

**Cause.** Two members went on by themselves if their logs agreed, and that history looks just like a blackout.

**Fix.** They wait for the third, or for `ledger override --without-member`. See [the decision](../design/two-members-wait.md).

**Test.** `tests/etcd/test_lost_member.py`: `test_a_copy_from_when_the_other_member_stopped_loses_nothing`.

**Cost.** While one member is lost, a blackout or a restart of either other member stops that etcd until a person acts.
