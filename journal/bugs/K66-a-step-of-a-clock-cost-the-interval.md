# K66: a step of a host's clock cost it the interval

Status: partly fixed

**Found by** a review of the tests and promises that had been eased since 2374d0c.

**How it showed.** A host whose clock was set in mid-clearing was left out. If it had bid, it was counted and held its old setpoints.

**Cause.** A jump may be a suspension, and servers that had slept too once talked one away. So every jump ended the interval.

**Fix.** The host has [its time borne out](../design/time-after-a-jump.md) by its cell, the auditor and its neighbours. The three judges excuse no step.

**Left.** A step past the record's end, between the record's arrival and the act, makes that record stale for the host.
So does a step forward of a host and all its neighbours at once, after they have bid: see [N920](N920-sleepers-vouch-for-each-other.md).

**Test.** `tests/services/host/test_clock_jumps.py`. Those two cases are expected to fail.
