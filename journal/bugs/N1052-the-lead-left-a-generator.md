# N1052: the lead moved away from a generator, for two homes

Status: fixed

**Found by** an independent test of [K70](K70-a-leader-cut-off-from-a-few.md)'s fix, which caused it, on real processes.

**How it showed.** The leader was cut off from two homes, and the follower from a generator. The lead moved, and every record then said `shortage`, or 17,500 for 185.

**Cause.** A generator counted as one agent, like any home.

**Fix.** A gap of under 5% counts only for a follower that reaches every generator. So while one is down for all, such a gap moves nothing.

**Test.** `test_but_a_few_homes_are_no_reason_to_lose_a_generator`.
