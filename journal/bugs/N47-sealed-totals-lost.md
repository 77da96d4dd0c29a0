# N47: a leader that dies after an exact opening, and whose sealed totals are lost, costs the interval

Status: partly fixed

**How it showed.** A test had been [changed](../tests-replaced/tests-replaced.md) to expect `auditor_refused`. At 567e67d the new leader summed again, and cleared if not one home had dropped out. If any had, it was stale then too.

**Cause.** The auditor now opens [one pass exactly](../design/one-exact-set.md), and not one set. It takes two faults: the leader dies between that opening and the countersignature, and the ledger has lost the sealed totals, or had not yet saved them: a leader waited only a second for that.

**Fix, in part.** A leader now opens nothing until the save has ended, and it has seen again that it leads. That costs little, since the record is appended by the same thread.
A save that fails, as one does if etcd has not answered within a second, is tried three times in all. That can add 2 s. It is not tried for ever, since a store that refuses so large a value may still take the record.
What is left is a store that loses the totals, or fails all three times. The save is now [fenced](N300-late-sealed-totals.md), and etcd has 4 s to answer.

**Failed attempt.** The auditor opened a second pass of the very same set, with the old prices free, and the successor summed once more. With no home lost, the test's interval was fresh. But it took 26 exact openings, where 24 are promised in all, and the simulator's judge found three of the auditor's rules broken.
With one home lost it was stale as before, and a fleet of any size loses some home between two passes. So it was left out.

**Test.** `test_nothing_is_opened_until_a_slow_disk_has_the_sealed_totals` and `test_sealed_totals_that_the_store_fails_to_take_are_saved_again` show the part that is fixed. `test_a_new_leader_without_the_sealed_totals_clears_if_no_home_has_dropped_out_since_they_were_opened`, in `tests/protocol/simulated/test_auditor.py`, has passed since [K56](K56-sealed-totals-lost-with-the-leader.md).

An independent attack killed the leader soon after the gate seven times, on real processes, and each interval was fresh. It did not make a real store fail.
