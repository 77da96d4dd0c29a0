# K56. A leader's death with the sealed totals lost costs the interval

Status: open

- **Found by** a review of changed tests, as what was left of [N47](N47-sealed-totals-lost.md).
- **How it showed.** The interval is stale, as `auditor_refused`.
- **Cause.** Only one pass is opened exactly, and only the leader and the store have its totals.
- **Failed attempt.** N47 has one. No more copies were built. Cell 0's totals die with the leader, coordinators share only the store, and the auditor could unseal every column of a copy.
- **Test.** `test_a_new_leader_without_the_sealed_totals_clears_if_no_home_has_dropped_out_since_they_were_opened` is expected to fail.
