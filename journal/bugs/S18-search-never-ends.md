# S18: simple markets were stale for ever

Status: fixed

**How it showed.** At 567e67d, with no fault and no churn: a price jump at 150,000 homes, wide price limits, or `min_share = 1`.

**Cause.** The search had a few exact sets an interval, and spent them the same way each time.

**Fix.** [One exact set](../design/one-exact-set.md) had already cured it. Blurred totals prove the window first, and when they can't, the window is the whole grid, which needs no proof.
Both first cases now pass on real processes.

**Test.** `tests/protocol/simulated/test_search.py` plays the real search and the auditor's rules on plain sums, for 12,000 to 400,000 homes, three pairs of limits and both shares.
It plays the market in yen in the simulator. It was written after the cure. Run at 567e67d, its cases of 150,000 homes and the market in yen fail, with `min_share` 0.75. The plain sums of 12,000 homes, and all with `min_share` 1, pass there too, and 400,000 was not tried.

**Cost.** Where the whole curve is within a few blurs of zero, as in these markets, the second pass has the whole grid. At 150,000 homes on three hosts of a busy machine, that interval took 58 s, and the one before it 4.5.
[Performance](../../docs/performance.md) gives the memory.
