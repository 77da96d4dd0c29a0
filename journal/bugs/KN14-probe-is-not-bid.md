# KN14: curtailed panels gave more than was bid

Status: fixed

**Found by** a review of the project's docs, journal and tests.

**How it showed.** They gave 1 to 5% of their sun more.

**Cause.** The probe's energy was in no bid.

**Fix.** It is bid as the panels' least, by the last probe's length, and their limit between probes is that much lower. Taking it off the rest of the interval, as first proposed, can't work at zero.

**Test.** `test_panels_that_are_held_give_just_what_is_counted` in `tests/devices/test_measured_bids.py`.

**Cost.** Nothing that was measured.
