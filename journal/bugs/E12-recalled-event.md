# E12: A call for a cancelled event was recorded, and did nothing

Status: fixed

**Found by** an independent test of events and pay.

**How it showed.** No interval was capped, and there was no alarm.

**Cause.** `called` matched the cancelled event, and only set its limits.

**Fix.** It is refused, to the operator with 400 and to the supplier with `ven_failing`.

**Test.** `test_an_event_that_was_cancelled_while_it_ran_is_refused_to_both`, in `tests/market/test_following.py`.
