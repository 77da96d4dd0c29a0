# N930: a console whose clock was a little slow confirmed a price that was never used

Status: fixed

**How it showed.** An independent record of clients' requests under faults, on real processes: with a clock 6 s slow, a price that was posted during a clearing was confirmed for that interval. The record had the old one.

**Cause.** A console went by its own clock unless that was over 10 s off. The leader closes gates by the market's.

**Fix.** It takes the latest of its own time, its leader's and the records', since no record is dated early. If only the records tell the time, a gate in the next second counts as one that may have closed, and its record decides. A standby that is slow by under half a second can't tell.

**Test.** `test_nor_a_price_by_a_console_whose_clock_is_a_few_seconds_slow`.
