# N850: one failed request at an upgraded VEN's first poll cancelled events

Status: fixed

**Found by** an independent test of upgrades, on real processes.

**How it showed.** One 503 from `/programs` cancelled a running event for good, and undid the operator's changes.

**Cause.** Calls of 0.3.0 have no ids, so none matched an event that could not be read.

**Fix.** While any event is unread, such a call stands, unless the events that were read cover it.

**Test.** `test_the_calls_of_an_earlier_release_are_taken_over_with_an_operators_changes`.
