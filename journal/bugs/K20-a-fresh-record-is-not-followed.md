# K20: a fresh record is not followed, so supply and demand differ

Status: open

**Found by** reading the manual. No fix was built.

- **A host dies after the commit.** No design can prevent that.
- **The ledger is away from the commit until the period ends.** The auditor's signature can't be taken back. Sending the record before
  its append would have devices act while the API, which reads the ledger, says stale.
- **A host's clock jumps after it has bid.** Asking the servers for the time was [tried before](../design/what-devices-are-told.md),
  and let a suspended host act on an old record when they had slept too.

In each case the next record's `not_acted` says so.

**Test.** `tests/protocol/simulated/test_unfollowed_records.py` is expected to fail.
