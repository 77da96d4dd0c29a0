# S14: a market that a few homes can move far was mostly stale

Status: fixed

**How it showed.** At 567e67d, `inelastic_on_steep_supply` with 0.04% churn was stale in 7 intervals of 8 at 50,000 homes. Its test passed on seed 0, and failed on 9 seeds of 20.

**Cause.** Each pass had another set of homes, and so another price. The search ran out of exact sets before a ladder caught it.

**Fix.** [One exact set](../design/one-exact-set.md) had already cured it: the window is proved and opened on the same set. We confirmed that with whole clusters in the simulator:

    python -m benchmarks.clearing.never_stale 50000 --cases flat --seeds 20

Of 60 intervals, 40 of them of this market, none was stale, no healthy home was left out, and each took two passes.

**Test.** `tests/protocol/simulated/test_search.py` plays eight intervals on each of 20 seeds, at 50,000 homes, with the real search and the auditor's rules on plain sums. It was written after the cure, so it was not seen to fail.

**Cost.** A home sent 46 kB an interval in those runs.
