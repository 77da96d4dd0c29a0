# K70: hosts were left out while brokers were apart, and a leader that was cut off from a few kept the lead

Status: fixed

**Found by** a review of the runbook, which admitted both.

**Cause.** A cell did not wait for hosts that were changing brokers. And the lead moved only for 5% more agents.

**Fix.** [Grace](../design/grace.md) mends the first. On real processes, with the route between two brokers cut 3 s before a gate, the record came at 12.5 s with nobody left out.

On direct links the lead now moves for any gap that has lasted 13 s, which is longer than a host needs to dial. With the leader cut off from one
of 24 hosts, 44 intervals on real processes left nobody out. Behind brokers the margin stays: there a host that the leader can't reach changes brokers,
and checking every small gap would cost each home pings.

**What it costs.** On direct links a leader posts each change of its reach, at most every 3 s. A coordinator that has just handed over still needs
twice the reach for five minutes, so two with different gaps don't take turns.

**Left.** While a generator is down, [a small gap moves nothing](N1052-the-lead-left-a-generator.md).

**Test.** `test_one_host_is_reason_enough`.

**Since then** [KN75](KN75-a-dead-generator-pins-the-lead.md)'s fix has mended what was left.
