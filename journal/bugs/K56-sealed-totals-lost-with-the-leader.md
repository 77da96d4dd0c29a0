# K56. A leader's death with the sealed totals lost costs the interval

Status: partly fixed

- **Found by** a review of changed tests, as what was left of [N47](N47-sealed-totals-lost.md).
- **How it showed.** The interval is stale, as `auditor_refused`.
- **Cause.** Only one pass is opened exactly, and only the leader and the store have its totals.
- **Options.** N47 opened a second pass, which took 26 exact openings. More copies are of no use: coordinators share only the store, and the auditor could unseal every column of one.
- **Fix.** The auditor gives the successor the exact pass's announcement, and that very pass is summed again. It has the same seals, so its openings are repeats and show nothing new. On real processes the interval is now fresh 4 to 5 s after its gate, at the same price.
- **A wrong guess.** The first version passed in the simulator and failed on real processes, since a real proof has a new blinding in each plan. So the auditor also takes commitments that it has just checked for that set, if their salts are the logged ones. The tests now use real proofs.
- **Cost.** An altered operator and an altered member could together change that member's bid, within its rating, after the totals were opened.
- **Left.** If any agent has dropped out since, or the auditor has restarted, the interval is still stale. A second set would give that agent's bid away. In a large fleet some home often has.
- **Test.** `test_a_new_leader_without_the_sealed_totals_clears_if_no_home_has_dropped_out_since_they_were_opened`. `test_and_even_if_one_has` is expected to fail.
