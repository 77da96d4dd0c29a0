# N832: a refused edit dropped another event's lift

Status: fixed

**Found by** an independent test of events and pay, on real processes.

**How it showed.** An hour was capped at 100 kW, though an event of higher priority still freed it.

**Cause.** Lifts were cut to the caps of the new list, and not to earlier versions that stand.

**Fix.** They are cut to both.

**Test.** `test_a_lift_holds_over_an_event_whose_edit_is_not_taken`.
