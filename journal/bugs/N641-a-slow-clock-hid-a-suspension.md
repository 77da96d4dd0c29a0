# N641: a host whose clock was far behind took an old record as fresh, after it slept with its leader

Status: fixed

**How it showed.** An independent tester found it in the simulator, while attacking [N503](N503-a-server-that-slept-too.md). It was there before that fix too.
A host's wall clock is set back an hour, and it goes on by the time that it had. Then it is suspended with its leader, which resumes with its wall clock behind.

**Cause.** The auditor was asked only for a host whose clock was ahead. This one had jumped forward, but was still behind, so the leader told it that the old time was right.

**Fix.** The auditor is asked for a host whose clock has jumped and disagrees with the market's, on either side.

**Test.** `tests/services/host/test_suspension.py`: `far_behind`. Its three cases with a wrong clock failed before.

**Cost.** A host whose clock jumps back now also waits for the auditor, and sits out while the auditor's clock is ahead.
If the host's clock is behind by as much as it slept, it agrees with the leader's. That is [N344](N344-resumed-with-the-old-time.md), and that case is expected to fail.

**Read** by an independent tester, who found no way to break it.
