# K20: a fresh record is not followed, so supply and demand differ

Status: partly fixed

**Found by** reading the manual.

- **A host dies after the commit.** No design can prevent that.
- **The ledger is away from the commit until the period ends.** The auditor's signature can't be taken back. Sending the record before
  its append would have devices act while the API, which reads the ledger, says stale. It would also break the promise that devices act only on
  committed records. No fix was built.
- **A host's clock jumps after it has bid.** That is fixed: see [K66](K66-a-step-of-a-clock-cost-the-interval.md).

In the first two cases the next record's `not_acted` says so.

**Test.** `tests/protocol/simulated/test_unfollowed_records.py`. The case of the ledger is expected to fail.
