# N922: a slow disk that hung at a leader's first gate cost its home two more intervals

Status: fixed

**Found by** an independent test of [K64](K64-one-slow-host-delays-all.md)'s fix, which had caused it.

**Cause.** A host that has overrun gets twice the time of its last bid, and a new leader had timed none. It took that for zero.

**Fix.** Such a host has its full time again as soon as it answers a record, which shows that its disk works.

**Test.** `test_so_does_one_that_hangs_at_a_leaders_first_gate`.
