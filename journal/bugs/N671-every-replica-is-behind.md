# N671: with every replica's clock behind, a host whose clock had jumped was never told the time

Status: fixed

**How it showed.** An independent tester found it in the simulator and then on real processes, while attacking [N643](N643-a-replica-that-is-behind.md), whose fix caused it.
Both replicas of the auditor were 12 s behind, or one was and the other was down. Intervals were fresh. One host's clock then jumped, and every later interval was stale. With one auditor they stayed fresh.
On real processes the intervals stayed fresh, and that host was left out of every one.

**Cause.** The answer of a replica that is behind never counted, even if no other would come. So the host waited for good, and the leader had too little time left to do without it.

**Fix.** Such answers count once no other kind has come for 5 s.

**Test.** `tests/protocol/clocks/test_jumps.py`. The four cases of its first test failed before. The case on real processes now passes.

**Tried first.** To count the answer if every replica that is connected is behind. After a sleep the slow replica may be the first to connect, and N643 came back. The second test shows that.

**Cost.** The host waits 5 s longer than with one auditor. If all the other replicas stay away for that long, the slow one is believed, as a single auditor is: [N344](N344-resumed-with-the-old-time.md).
