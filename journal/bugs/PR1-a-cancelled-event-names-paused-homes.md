# PR1: an event that was cancelled before it began named every paused home

Status: fixed. Found by an independent test of privacy and roles.

**How it showed.** The operator called an event, and cancelled it in the interval before its start. `not_acted` named the paused home, and the month's event was still left.

**Cause.** A home marks its bid by the record before the gate, and the host withheld its receipt by that mark alone.

**Fix.** `sitting_out` withholds a home's receipt only if the interval's own record has an event. A generator's mark, which says that it is failing, counts as before.

**Test.** `test_a_home_that_marked_its_bid_for_an_event_that_is_then_cancelled_is_not_named` in `tests/protocol/simulated/test_events.py`.

**Cost.** None.
