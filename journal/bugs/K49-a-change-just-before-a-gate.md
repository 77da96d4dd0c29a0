# K49: a change just before a gate cost homes, or the interval

Status: partly fixed

**Found by** the benchmarks of members and of upgrades. It had never been traced.

**How it showed.** With 600 emulated homes on three cores and a period of 10 s, 40 new boxes that came at a gate made the interval stale with
`too_few_homes`. In two other runs, 65 and 107 hosts were called silent.

**Causes, and their fixes.**

| cause | fix |
|---|---|
| The service handed over until 2% of a period before the gate, when hosts had long prepared | It stops 15 s before, or a tenth of a period if that is less |
| The cell sent the new directory out in mid-pass, and hosts that were busy adopting it were called silent | It holds the directory back while it sums |
| A new box has only the new directory, so it can't join a pass under the old one. With enough of them the leader asked in vain until the deadline | A pass that lacks homes begins again under the new directory |
| A pass that only ran out of time was stale with `too_few_homes`, if the fleet had no generator | It says `deadline` |

**Left.** A directory that reaches the auditor in mid-clearing still makes the pass begin again. Those emulators need 3 s for a pass and 2 s for a
preparation, so two don't fit a deadline of 8 s. The run with 10,000 homes has not been repeated.

Seed 7200107 with `--grid` shows that too. Its first pass takes 8.1 s, the new term 1.4 s and the preparation 1.3 s. A far host's bid then fails to arrive
in the 4 s that are left. Not waiting again for a dead host saved 3.1 s, which was not enough. The seed passed until coordinators posted more
notices ([K70](K70-a-leader-cut-off-from-a-few.md)), which changed its story. Just before that the interval was stale too, but the judge excused it.

**A wrong turn.** The third fix first went by the misnamed reason, and so began again whenever a pass was slow. Two intervals of four were then stale.

**Test.** `tests/protocol/simulated/test_directories_at_a_gate.py`. What is left is expected to fail in `tests/protocol/timing/test_no_time_to_spare.py`.
