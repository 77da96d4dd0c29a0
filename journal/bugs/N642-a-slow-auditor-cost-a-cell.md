# N642: with a slow auditor, a jump of a concentrator's clock cost its cells again

Status: fixed

**How it showed.** An independent tester found it in the simulator, while attacking [N503](N503-a-server-that-slept-too.md), whose fix caused it.
The auditor's answers took 0.6 s, and a concentrator's clock jumped in each pass. Intervals were stale, as in [N441](N441-a-clock-that-keeps-jumping.md).

**Cause.** The concentrator's own question went on to the auditor. The wait made the answer seem over 0.5 s later than its own time, so it took itself to have slept.

**Fix.** The leader answers that question at once, and asks the auditor only for a host. Nothing is lost by that: a concentrator that starts over takes its time from the same leader.

**Test.** `tests/services/host/test_suspension.py`: `a_slow_auditor`. Both cases with a delay failed before.

**Cost.** `AskTime` and `Time` each have one more field.

**Read** by an independent tester, who found no way to break it.
