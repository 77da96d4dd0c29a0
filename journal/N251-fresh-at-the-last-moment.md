# N251: a record that is committed at the last moment says fresh, and nobody acts on it

Status: open

**How it showed.** An independent tester played new seeds of the simulator. In 8150268, with cells and no period, interval 3 was committed fresh 24.9 s into a deadline of 25 s.
It reached the hosts just after the deadline, so every device held and marked itself stale. It has not been shown on real processes.

**Cause.** The leader may commit a fresh record until the deadline. Devices may act on it until the deadline and the period are both over. With no period, or a deadline of the whole period, that leaves no time to deliver it.
The interval was so slow because of [N20](N20-small-cells-run-out-of-passes.md): a cell of five homes took four passes. At b2b75f1 the same interval was stale.

**Tried.** The leader gave up on a fresh record in the last 1% of that time. The interval was then stale for `deadline`, and the seed still failed, as N20.
Devices did the same as before, and a slower delivery would still miss any such margin. So it was not kept.

**Test.** `a_fresh_record_that_is_committed_at_the_last_moment_is_acted_on`, in `tests/protocol/simulated/test_thin_passes.py`, is expected to fail.

**Cost.** One interval in which the ledger says fresh and devices hold. The default timetable leaves 60 s for delivery.
