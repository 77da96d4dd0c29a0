# N920: hosts that slept together bore out each other's old time

Status: fixed

**Found by** an independent test of [K66](K66-a-step-of-a-clock-cost-the-interval.md)'s fix, which had caused it, on real processes.

**How it showed.** All machines were suspended as a record went out, and the leader and the auditor resumed with their clocks behind.
Every host acted on that record as fresh, 30 s after its end.

**Cause.** A host told its neighbours its own time while that was in doubt.

**Fix.** A host that may have slept gives no answer until its own time is borne out.

**Cost.** A step forward of all hosts at once, after they have bid, costs them that interval, as in 0.3.0.

**Test.** `test_hosts_that_slept_together_do_not_vouch_for_each_other`.
