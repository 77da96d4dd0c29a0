# KN75: while a generator was down, a leader that was cut off from a few homes kept the lead

Status: fixed

**Found by** the fix of [N1052](N1052-the-lead-left-a-generator.md), which left it open.

**Cause.** For a small gap the follower had to reach every generator, since it could not know whether the leader did.

**Fix.** A notice lists the generators' hosts that its sender lacks. The follower, and then the leader, check that the move loses none.

**What it costs.** On direct links the leader also posts when that list changes.

**Test.** `test_even_while_a_generator_is_down` in `tests/protocol/leadership/test_cut_from_hosts.py`.
