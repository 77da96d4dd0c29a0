# TH1: with the default ramp limit, an engine never stopped

Status: fixed

**Found by** an independent test of this release's fixes, on real processes.

**How it showed.** At a wholesale price of 20 it ran on at a cost of 120, and was `needed` again each hour.

**Cause.** The first fix of KN61 offered its output at its cost. A ramp limit's price is higher than that, so a part was always taken. Every test of generators had run with no ramp limit.

**Fix.** The offer is a tenth of the price cap above its cost.

**Test.** `test_a_price_that_a_ramp_limit_has_raised_does_not_call_off_a_stop` in `tests/devices/test_committed_engines.py`.

**Cost.** An island that needs the engine pays that price for one interval in three hours.
