# TD10: an inverter with a limit in whole percents lost its sun

Status: fixed

**Found by** an independent test of homes and gateways, on real processes.

**How it showed.** The record counted 0.3 kW, and it gave 8.

**Cause.** Its output was held against the unrounded limit, which then seemed not to bind.

**Fix.** A limit binds within one such step.

**Test.** `test_an_inverter_that_rounds_its_limit_down_is_still_known_to_have_its_sun` in `tests/devices/test_measured_bids.py`.

**Cost.** Nothing that was measured.
