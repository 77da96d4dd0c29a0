# N37: the auditor allowed more openings than promised, and sets that grow

Status: fixed

**How it showed.** By reading the rules beside promise D17, which says at most 24 prices an interval, for shrinking sets. The auditor granted 16 blurred openings and 16 exact ones, and let a later pass hold homes that an earlier one lacked.
In the outside check's lane `greedy`, an altered leader then had 32 prices opened in every interval.

**Cause.** Both rules went when [one exact set](../design/one-exact-set.md) replaced the benches.

**Fix.** An interval has 24 openings at most. No more than 13 are blurred, so 11 exact ones are always left, which can bisect the whole grid. Wider price limits give a longer grid, and so fewer blurred ones. `hushgrid check` and the simulator hold a run to that.

A home that was left out of one opened set may be in no later one, an earlier set gets nothing new, and once a pass is opened exactly no other is. So the record lists every home that was left out of any total, which ends the hidden form of [P11](P11-second-set.md).
The auditor tells whoever leads who was left out, so a successor needs nothing from the old leader. Each cell invites no host that has only such homes, keeps them off the roll, and lets backup neighbours step over them.
Generators may still come and go.

**One exception.** A home that the board enrols between two passes may join the second, which 567e67d refused. We tried refusing it, and `test_never_stale` then found a healthy home left out. A large enrolment would also cost the interval, against promise D24. The operator can't bring this about, and it happens to a home once.

`hushgrid check` compares the sets' sizes, and the simulator and the outside check their members.

**Test.** `tests/findings/test_n37_openings.py`. Four tests of the old limits now hold the new ones. Those that opened a set that grew are [replaced](../tests-replaced/tests-replaced.md). The game `unrecorded blurred absence` wins only without the rule.

**Cost.** A change of protocol. A home that comes back between two passes waits for the next interval, as at 567e67d. Healthy homes that lack cover, and a whole cell that was cut off, first get one more pass: [N115](N115-no-cover-again-and-again.md), [N181](N181-cell-cut-off-for-a-pass.md). If the first set was thin and more homes are then lost, those that are back can't make up the number.

For the 24 openings: by `python -m benchmarks.clearing.ladder 3000 50000 --markets jumps inelastic stairs --intervals 48`, no interval became stale, and none took another pass. But a third pass now more often sums the whole grid.
In the inelastic market at 50,000 homes, the mean columns an interval rose from 1,554 to 1,774 at 10% churn, and from 1,231 to 2,199 when a tenth of the generators is lost. Elsewhere they rose by under 1%.

An independent review, by reading, tried successors that repeat openings, gossip and wider limits, and found none that leaves too few exact openings. The changed tests are as strict as before.

An independent attack played 58 intervals of 1,500 homes on real processes, by tree, by gossip and in cells. Prices jumped, and hosts, the leader and the auditor were killed or paused. No set was refused for growing. In 131 simulator seeds with 1,100 homes no promise broke. It then mended two losses of healthy homes, N115 and N181.
