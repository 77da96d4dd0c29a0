# TD1: a paused home was paid for an event that was called for the next gate

Status: fixed. Found by an independent test of homes and devices.

**How it showed.** A home that was paused throughout was paid for the event's first interval.

**Cause.** It marked its bid only if the record before the gate listed the event. This mirrors [PR1](PR1-a-cancelled-event-names-paused-homes.md).

**Fix.** Every paused home marks its bid. The mark never leaves the host, which withholds its receipt if the interval's own record has an event.

**Test.** `test_a_pause_is_an_opt_out_in_an_event_and_at_no_other_time` in `tests/services/test_opt_outs.py`.

**Cost.** None.
