# TD3: a paused engine was sold at full output as it stopped

Status: fixed

**Found by** an independent test of homes and gateways, on real processes.

**How it showed.** The record had 5,000 kW, the engine gave 1,400 on average, and no alarm came.

**Cause.** A unit that was let go was bid at its reading, and never judged.

**Fix.** An engine is not counted in the interval in which it is let go. No generator confirms that record, or one after an interval that it ended far from its line.

**Test.** `test_one_that_is_paused_is_counted_only_once_it_has_shown_what_it_does_by_itself` in `tests/devices/test_committed_engines.py`.

**Cost.** Each pause of a generator raises an alarm for an interval.
