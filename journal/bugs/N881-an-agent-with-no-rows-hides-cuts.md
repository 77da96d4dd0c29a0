# N881: a last agent with no rows turned off the check for cuts

Status: fixed

**Found by.** An independent test of [the safe default](../design/a-safe-default-for-homes.md), on real processes. Release 0.3.0 does not have it.

**How it showed.** A cut took 20 cars, and their homes were cleared at 1 kW of 8.

**Cause.** A file that seemed to end early was never kept, so there were no rows to compare.

**Fix.** Its rows are kept, with a note that its end is in doubt.

**Test.** `test_a_cut_shows_though_the_last_agent_has_never_had_a_row` in `tests/services/test_unsealed_bids.py`.
