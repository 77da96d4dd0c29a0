# N1053: a new leader does not wait for the hosts that an outage took

Status: fixed

**Found by** an independent test of [N921](N921-all-lines-cut-with-the-broker-up.md)'s fix, on real processes. 0.3.0 has it too.

**How it showed.** All lines were cut. The homes came back, the leader died 12 s later, and the generator was back at 18 s. The record said `shortage`, or 17,500 with a grid.

**Cause.** The time of an outage is only in the leader's memory.

**No fix has been tried.** A leader that inherits a gate could count its takeover as the end of an outage, if a generator of the last record is missing.

**Test.** `test_a_new_leader_goes_on_waiting_for_them` is expected to fail.

**Since then** it has been fixed, and that test passes.
