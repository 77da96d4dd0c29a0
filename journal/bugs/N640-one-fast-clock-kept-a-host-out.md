# N640: one fast clock, the auditor's or the leader's, kept out a healthy host that had slept

Status: fixed

**How it showed.** An independent tester, while attacking [N503](N503-a-server-that-slept-too.md), whose fix caused it. It showed in the simulator, and then on real processes.
The auditor's clock was 6 s fast, with a period of 20 s, and intervals were fresh. A host whose clock was 2 s fast, which is within the slack, slept for 7 s. Its homes were left out of every later interval.
A leader whose clock had jumped twice and was ahead did the same, in the simulator.

**Cause.** A host counted as ahead of the market from 1 s on. It then waited for an auditor's clock that was not ahead, and none came.

**Fix.** It waits for the auditor only if its wall clock is outside the slack that every host's clock has.

**Test.** `tests/services/host/test_suspension.py`: `one_fast_clock`. All six cases failed before.

**Cost.** A host whose clock is behind, but within the slack, is told the time at once after a sleep of up to twice the slack. The auditor's clock already had that tolerance.

**Read** by an independent tester, who found no way to break it.
