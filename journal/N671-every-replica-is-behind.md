# N671: with every replica's clock behind, a host whose clock had jumped was never told the time

Status: open

**How it showed.** An independent tester found it in the simulator and then on real processes, while attacking [N643](N643-a-replica-that-is-behind.md), whose fix caused it.
Both replicas of the auditor were 12 s behind, or one was and the other was down. Intervals were fresh. One host's clock then jumped, and every later interval was stale. With one auditor they stayed fresh.
On real processes the intervals stayed fresh, and that host was left out of every one.

**Cause.** The answer of a replica that is behind never counted, even if no other would come. So the host waited for good, and the leader had too little time left to do without it.

**Test.** `tests/findings/test_n671_every_replica_is_behind.py`.
