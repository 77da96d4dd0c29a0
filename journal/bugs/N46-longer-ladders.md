# N46: the search needs longer ladders than it did, and two passes for a shortage

Status: open

**How it showed.** Three tests had been [eased](../tests-replaced/tests-replaced.md). Every answer is right, but it takes more time and memory.

| | the limit at 567e67d | now |
|---|---|---|
| the last ladder after a jump, at 10,000 and 50,000 homes | 64 probes | up to 147 and 108 |
| all ladders of a jump, at 400,000 homes | 50 | up to 133 |
| an inelastic market of 12,000 homes | 700 | 808 |
| 7 kW short at every price | one pass | two, and the second has all 1,924 prices |

**Cause.** [Only one pass is opened exactly](../design/one-exact-set.md), which is the fix for P11, and blurred totals must first prove that its window has the price. A blur is at least 400 kW.
It can't tell 7 kW short at every price from a market that balances at any one of them, so only the whole grid is safe.

**Tried.** Nothing new. That page measures narrower windows and margins, which cost more passes. The old limits need exact totals of several sets, and those gave homes away.

**Test.** Expected to fail: `test_a_jump_needs_no_longer_ladders_than_it_would_with_exact_totals` and `test_an_imbalance_takes_one_pass` in `tests/market/test_search.py`,
and a case of `test_a_large_fleet_with_a_flat_curve_needs_few_passes_and_no_huge_ladder` in `tests/protocol/simulated/test_clearing.py`.
