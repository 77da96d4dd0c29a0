# N882: one reading below zero put the panels behind the meter

Status: fixed

**Found by.** An independent test of [the safe default](../design/a-safe-default-for-homes.md), on real processes. Release 0.3.0 does not have it.

**How it showed.** A house of 0.5 kW was bid at 4.5 from then on, through a restart.

**Cause.** One export was saved as evidence, and the panels were then never tried.

**Fix.** They are taken off the meter only while all its latest readings export. Nothing is saved, and they are still tried.

**Test.** `test_one_reading_below_zero_does_not_put_the_panels_behind_the_meter` in `tests/devices/test_measured_bids.py`.
