# K40: a revoked coordinator could still get into etcd

Status: partly fixed

**Found by** a reading of the manual and the journal. The thief sets no price, but can delete records.

**Cause.** etcd refuses only the serial numbers that its member has been told of.

**Fix.** See [the design](../design/keys-to-etcd.md).

| way in | now |
|---|---|
| A key that a restored authority forgot | Serial numbers can be enumerated, so it ends with its node's other keys |
| New members with an old `coordinators.crt` | The one-day rule of [N360](N360-revoked-on-a-new-cluster.md) is back, with its tests. `restore` shows the members its charter before it writes, as coordinators do when they start |
| A file of that same day | Open until an honest client connects. All that such members hold is as it was when they had to let that key in |
| A shared key | No member can tell its holders apart ([H2](H2-revoked-leader.md)). No command gives coordinators one |
| An etcd of one's own | None of our code runs there. The manual lists it among the owner's duties |

**Cost.** A first start over a day after the file was copied waits for a new copy, and its log says so.

**Test.** `tests/etcd/test_revocations_on_a_new_cluster.py`, of which two are still expected to fail, and `test_a_coordinators_forgotten_key_to_the_ledger_is_revoked_with_it`.
