# N251: a record that is committed at the last moment says fresh, and nobody acts on it

Status: fixed

**How it showed.** An independent tester played new seeds of the simulator. In 8150268, with cells and no period, interval 3 was committed fresh 24.9 s into a deadline of 25 s.
It reached the hosts just after the deadline, so every device held and marked itself stale. It has not been shown on real processes.

**Cause.** The leader may commit a fresh record until the deadline. Devices may act on it until the deadline and the period are both over. With no period, or a deadline of the whole period, that leaves no time to deliver it.
The interval was so slow because of [N20](N20-small-cells-run-out-of-passes.md): a cell of five homes took four passes. At b2b75f1 the same interval was stale.

**Fix.** The leader keeps the last tenth of that time free for delivery, and at most 10 s. It gives up on the interval then, if that is before the deadline (`timeouts.commit_within_s`).
Seed 8150268 now has no finding: its interval 3 is stale, as devices took it to be.

**Failed attempt.** An earlier margin of 1% was too short to deliver a record in.

**Test.** `a_fresh_record_that_is_committed_at_the_last_moment_is_acted_on`, in `tests/protocol/simulated/test_thin_passes.py`, which failed before.

**Cost.** With no period, or a deadline of over nine tenths of the period, an interval has up to a tenth less time. It can be stale for `deadline` that much before its deadline. The default timetable is not affected.
In the simulator, an interval that runs out of time as in N20 may now give `deadline` for its reason, where it gave `too_little_cover`. The judge then reports it. That was seen in one of 350 stories.

**No further fix is possible.** An append or a delivery can take longer than any margin. A device must not act before the commit (promise 3), so the commit can't wait to hear that it has.
A device that gets its record late holds, and the next record lists it in `not_acted`, under any timetable.

**Independent attack.** On real processes, with a period and a deadline of 8 s, the auditor was paused across the gate. A record at 6.9 s was fresh, and every device took it as fresh.
With longer pauses the record was stale at 7.2 s, and the next unhindered interval was fresh. Nothing was found.
