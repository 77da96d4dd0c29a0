# N852: an upgraded follower's lists undid the operator's changes

Status: fixed

**Found by** an independent test of upgrades and restores, on real processes.

**How it showed.** After 100 intervals under a leader of 0.3.0, a cancelled event was called again.

**Cause.** That leader skips a list, so the VEN posted it after each record. That pushed 0.3.0's calls out of the newest 100 orders.

**Fix.** The pause doubles after each list that is skipped, so a year takes 17. A coordinator that leads posts at once.

**Test.** `test_a_leader_that_skips_lists_is_not_flooded_with_them`.
