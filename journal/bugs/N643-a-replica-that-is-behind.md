# N643: one replica of the auditor whose clock was behind hid a leader's suspension

Status: fixed

**How it showed.** An independent tester found it in the simulator, while attacking [N503](N503-a-server-that-slept-too.md). It was there before that fix too.
One of three replicas was an hour behind. The leader and a host were suspended, and the leader resumed with its wall clock behind. The host took an old record as fresh.

**Cause.** Any one answer that was not ahead bore the old time out, although two replicas said that it was later.

**Fix.** Where there are replicas, an answer that is over 10 s behind the market's time does not count.

**Test.** `tests/services/host/test_suspension.py`: `one_replica`. The case of an hour failed before.

**What is left.** A replica that is behind by about as much as the leader slept still counts: [N344](N344-resumed-with-the-old-time.md). That case is expected to fail.

**Not chosen.** To wait for most replicas. One replica is enough to clear, so hosts would sit out of fresh intervals while the others were down.

**Cost.** An independent tester found that the fix had caused [N671](N671-every-replica-is-behind.md).
