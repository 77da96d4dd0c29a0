# FD1. The leader waited until the deadline for homes that were back

Status: fixed

**Found by** an independent test of the faster waits, on real processes, at dd145c51. No release had it.

**How it showed.** Six of 5,000 homes were held up for 2.2 s at a gate. Both cells gave their totals, and the record was stale.

**Cause.** A home that is back stops ageing. The leader summed again only for those that their own cell would have waited for. The others kept the fleet over its allowance for ever.

**Fix.** Every home that is back counts towards summing again. The leader's wait also has [a bound](FD2-a-cell-that-was-cut-off-kept-its-doubts.md).

**Test.** `test_homes_that_are_back_count_though_their_own_cell_could_do_without_them`.
