# K27: the residual showed what the homes that were left out draw

Status: partly fixed

**Found by.** A reading of the threat model, which had no figure for it.

**How it showed.** With a steady load outside the market, a week of records gained 2 to 8 points on consumption at 3,000 homes.

**Cause.** Each record gave the metered import less the schedule, exactly.

**Fix.** From 3,000 homes it is rounded to 100 kW wherever the grid takes up the difference. The gain is then 0.4 at most. `hushgrid attack` now uses the residual too.

**What is left.** Intervals in which the import is held at its target, smaller fleets, and the operator, which reads the meter. [coarse-residual.md](../design/coarse-residual.md) says why no rounding helps there.

**Test.** `tests/privacy/test_residual.py`, of which two cases are expected to fail, and `the_exact_residual_gives_homes_away` in `tests/benchmarks/test_week.py`.
