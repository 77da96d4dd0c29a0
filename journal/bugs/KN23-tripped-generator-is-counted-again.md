# KN23: a tripped generator was counted again and again

Status: fixed

**Found by** a review of the project's docs, journal and tests.

**How it showed.** Each retry put a dead unit in five fresh records.

**Cause.** A retry was a bid in full, and came by the clock.

**Fix.** A unit that gives nothing stays at its reading until its meter moves, or the operator takes it out and puts it back. One that never started from rest gets one more try, since it may be slow. An engine is started once more after a trip.

**Test.** `test_one_that_stays_down_stays_reported_and_is_never_counted_again_even_after_a_restart` in `tests/devices/test_tripped_generators.py`.

**Cost.** A unit that mends itself, and starts only when told, waits for a person. The alarm stands meanwhile.
