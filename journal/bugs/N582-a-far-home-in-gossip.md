# N582: with gossip, one far home kept every device from working out the price

Status: fixed by [one timing rule](../design/timing-cases.md). The rest is what came before.

**How it showed.** An independent tester found it on real processes. With one home 600 ms away, no device could tell the price in 10 intervals of 10. A home on 0.5 Mbit/s did the same, and was itself left out of every other interval. Prices and setpoints were right.

**Cause.** Neighbours go on without their one slow link, so that it can't [hold them up](S16-dawdling-home.md). Its mass is then never mixed with theirs, and their ratios stay too coarse. The leader turned to the exact sum, which devices can't check, and gossiped again in the next interval.

**Fix.** After gossip has not converged, that coordinator logs a warning and uses the tree for 288 intervals.
In the tester's lane with the far home, one interval was answered by the sum, and the console had no complaint in the later ones. The thin home's lane had one by the sum, and then six by the tree. That home was left out once, in the first of those. The cores were full in both runs.

**Test.** `tests/findings/test_n582_a_far_home_in_gossip.py`.

**Failed attempt.** A pass that had not converged was run again as a tree, before it was opened. Every device then had the price in that interval too. But a home that lied about its edges cost the fleet a second pass, which S16's test forbids.

**Cost.** Any one member can make a fleet use the tree in place of gossip. So can one pass that is hurried to its end, as happened three times in `storm_gossip` on full cores. The tree keeps the same promises.

**What is left.** Devices can't tell the price in the interval in which gossip fails, and a thin home may miss the next. That comes again every 288 intervals, and under each coordinator that has just started or has not led before. `test_and_in_the_interval_in_which_it_fails` is expected to fail.

An independent attack killed or paused a host of some twenty homes in mid-gossip, in the simulator. In none of 13 runs did that turn gossip off. Overload does. Two runs of `storm_gossip` on full cores broke no promise, but do not count as passes.
Of their 40 fresh records, 11 came by gossip, 6 by the sum and 23 by the tree, so on full cores that lane tests gossip less than it did. The 288 intervals were left: in a fleet with a far home, each earlier try would cost another interval in which no device can tell the price.
