# K20: a fresh record is not followed, so supply and demand differ

Status: partly fixed

**Found by** reading the manual.

- **A host dies after the commit.** No design can prevent that.
- **The store can be read, but not written,** as with a full disk or at etcd's quota. The leader failed to save its totals, and still had a fresh record signed.
  It now waits until the store takes a small notice. If that lasts past the deadline the record is stale, as the devices are.
  A store that takes records and no notices costs one interval, after which that leader does not wait.
- **The ledger fails between that save and the append, and stays away until the period ends.** The auditor's signature can't be taken back.
  We tried sending the record out as soon as an append had failed. Every host then followed it. But three stories of a leader that is cut from etcd failed,
  two of them with four findings each of "acted on a record that was not committed", and the API would say stale meanwhile. So it was taken out.
  It would not help if the lone leader dies at that moment either.
  We later worked through a second way, and did not build it: the leader gives up its term, and sends the record if no other coordinator has taken one some seconds later.
  Every console would then need the auditor's newest record, or it would reissue the old schedule as stale while the devices follow the new one. And a read of the ledger just as that
  comes back could still miss a record that devices have acted on, which the fault campaign forbids.
- **A host's clock jumps after it has bid.** That is fixed: see [K66](K66-a-step-of-a-clock-cost-the-interval.md).

In the cases that are left, the next record's `not_acted` says so.

**Test.** `tests/protocol/simulated/test_unfollowed_records.py`. The case of a ledger that fails at the commit is expected to fail.
