# N705. A true ledger under an ended key was taken for forged

Status: fixed

- **Found by** an independent test of the fix of K3.
- **How it showed.** With the log lost, the key ended and most hosts behind, no record was written, though every node was up.
- **Cause.** Only hosts that held the head vouched, and the others could get it only after the next record.
- **Fix.** A host that is behind vouches if only stale repeats lead from its own record to the head, and some host holds that. See [the design](../design/a-lost-past.md).
- **Test.** `test_a_whole_ledger_goes_on_unaided`, and `test_hosts_that_are_behind_bear_out_only_a_held_repeat_of_their_own_record`.
- **Left.** If most hosts lack a fresh record, the leader still needs an override. A thief can make exactly that state.
