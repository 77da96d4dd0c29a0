# TG5: a stale interval of another cause let the next one drop a cell

Status: fixed

**Found by** an independent test of the rule of doubt on real processes, before its release.

**How it showed.** The auditor's outage cost one interval. At the next gate a pair of brokers was away for 25 s, and the fresh price was 100 for 106.

**Cause.** Every cell that a deadline found with no answer was remembered as a possible outage, until it answered a sum.

**Fix.** It is forgotten as soon as it reaches its hosts.

**Test.** `test_an_interval_that_the_auditor_has_cost_is_no_reason_to_go_on_without_a_cell`.
