# Q9: a pump on a relay that drew more than its file said was bid too low

Status: fixed

**Found by.** An independent test of chargers and inverters, on real processes.

**How it showed.** Fresh records counted 3 kW for 3.5, with no report.

**Cause.** The share was used only to correct commands, which a relay can't take.

**Fix.** A device on a relay, or with modes, is rated at what it draws. Over 10% more is reported.

**Test.** `test_a_device_that_cannot_be_told_less_is_bid_at_the_more_that_it_draws` in `tests/devices/test_measured_limits.py`.
