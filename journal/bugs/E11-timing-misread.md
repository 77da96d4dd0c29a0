# E11: Two forms of timing were misread (also U1)

Status: fixed

**Found by** an independent test of events and pay, and one from the specification.

**How it showed.** `[0, 1, 0]` over three hours called all three. Intervals that start in the year 1 vanished, as did events for "now".

**Cause.** Values were folded into one, and the year 1 was taken for a date.

**Fix.** `console/events/reading.py` follows section 7.3 of the User Guide. An event for "now" has begun, so it is refused with an alarm.

**Test.** `test_several_values_share_their_interval` and `test_an_interval_of_the_year_one_starts_with_its_event_or_after_the_one_before`, in `tests/console/test_ven.py`.
