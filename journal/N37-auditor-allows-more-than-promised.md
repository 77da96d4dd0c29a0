# N37: the auditor allowed more openings than promised, and sets that grow

Status: partly fixed

**How it showed.** By reading the rules beside promise D17, which says at most 24 prices an interval, for shrinking sets. The auditor granted 16 blurred openings and 16 exact ones, and let a later pass hold homes that an earlier one lacked.
In the outside check's lane `greedy`, an altered leader then had 32 prices opened in every interval.

**Cause.** Both rules went when [one exact set](one-exact-set.md) replaced the benches.

**Fix.** An interval has 24 openings at most. No more than 13 are blurred, so 11 exact ones are always left, which can bisect the whole grid. Wider price limits give a longer grid, and so fewer blurred ones. `hushgrid check` and the simulator hold a run to that.

**Test.** `tests/findings/test_n37_openings.py`. Four tests of the old limits now hold the new ones.

**What is left.** Sets can still grow, and a test in `test_rules.py` that is expected to fail shows it. That has had no attempt. The auditor's standing would have to carry the last set, and each cell keep the others out.
A host that comes back between two passes would then lose the interval, as it did before.

**Cost.** By `python -m benchmarks.clearing.ladder 3000 50000 --markets jumps inelastic stairs --intervals 48`, no interval became stale, and none took another pass. But a third pass now more often sums the whole grid.
In the inelastic market at 50,000 homes, the mean columns an interval rose from 1,554 to 1,774 at 10% churn, and from 1,231 to 2,199 when a tenth of the generators is lost. Elsewhere they rose by under 1%.

An independent review, by reading, tried successors that repeat openings, gossip and wider limits, and found none that leaves too few exact openings. The changed tests are as strict as before.
