# N891: `terms` refused what `envelopes` proposed

Status: fixed

**Found by.** An independent test of the privacy fixes, on real processes.

**How it showed.** On a stock network most homes got 2.9 kW, and the board could not sign the file.

**Cause.** Only `terms` knew the new rule on cover.

**Fix.** Both use one function. `envelopes` cuts the widest limits, and says so.

**Test.** `would_stand_out` in `tests/cli/test_envelopes.py`.
