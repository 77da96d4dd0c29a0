# SC14: an event's time in the minute after a gate stood for that gate

Status: fixed. Found by an independent test of the schedule, the plan and events.

**How it showed.** An event from 19:01 ran from 19:00. One for 17:00:30 was refused at 17:00:20.

**Cause.** Events used the rule for prices, which has a fifth of a period of slack.

**Fix.** Events, reliefs and the supplier's requests go by `EventRules.gate_from`, which has a second of slack.

**Test.** `test_a_time_just_after_a_gate_stands_for_the_later_gate` in `tests/console/test_events.py`.

**Cost.** None.
