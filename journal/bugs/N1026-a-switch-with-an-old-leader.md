# N1026: a switch of protocol is signed while the leader can't speak it

Status: open

**How it showed.** An independent test of the fixes to privacy ran `enroll protocol 11` with a leader of 0.3.0. Intervals were then stale.

**Cause.** The authority asks only the auditor what it runs. With brokers it can't call a coordinator.

**Fix.** None was built. `status` says when the cells are ready, and the changelog's step waits for that.

**Test.** `test_nor_to_one_that_a_coordinator_does_not_speak` is expected to fail.
