# E13, and E8 = C3 = Y3: posts reached gates that had closed

Status: fixed

**Found by** independent tests of events, of the core and of the console's page, on real processes.

**How it showed.** A leader was paused for 3 s, and cleared at 900, posted after the gate, in place of the confirmed 50. With the auditor away, an event that was cancelled in interval 32 was recorded as cancelled from 16, and a member was paid 37.50 for 7.14.

**Cause.** The leader reads the posts whenever it comes to an interval, and a post had no start. Only the answer cut a price at the next gate. Readings had a patch of their own, for long outages alone.

**Fix.** Prices are stored from the gate that the answer names. An order carries its `first_interval`. A reading that comes after its gate is not posted. See [the design](../design/posts-start-at-a-gate.md).

**Test.** `tests/console/test_closed_gates.py`, and `test_a_reading_that_comes_after_the_gate_replaces_none_from_before_it`. In a browser: `cancels_the_event_while_the_auditor_is_away`, in `tests/pages/test_console_through_an_event.py`.
