# T1: the fuzzing test timed out now and then

Status: fixed. The test was at fault.

**How it showed.** `test_a_fuzzing_member_harms_nobody[True]` failed once in CI: after 120 s, some victim had still not cut the fuzzer off for too large a frame. That run's logs were not kept, and 20 more runs on a busy machine passed.

**Cause.** The victims run without their budgets, so that they go on hearing the fuzzer. But the limit on the bytes of a pass, which applies only through a broker, had been left on.
In two ordinary runs the fuzzer used 43 to 75% of it at each victim. In a longer pass it goes over, is rightly cut off for 600 s for "sending too much", and its oversized frames never arrive.
With the auditor paused to lengthen one pass, all five hosts did that, and the test timed out as it had in CI.

**Fix.** The victims of this test exempt the fuzzer from that limit too, so they hear more of the fuzzing than before. Its seed, frames, waits and assertions are unchanged. `tests/transport/test_byte_limit.py` tests the limit itself.
The fuzzer also raised on the leader's answer to an uptime of 10^12 s, which is out of range and goes only to the host that claimed it. It now ignores that, as a real host does.

**Test.** `test_a_fuzzing_member_harms_nobody_in_a_long_pass` forces it.

**Cost.** None.

**Afterwards.** An independent check found that the first fix had lifted the limit for every sender, so a fuzzer that goaded an honest host past it would have gone unseen. Now only the fuzzer is exempt.
