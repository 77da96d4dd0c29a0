# U4: Events went by UTC's hours and months (also Y8)

Status: fixed

**Found by** an independent test from OpenADR's specification, and one in a browser.

**How it showed.** 17:00 was refused in Adelaide, 17:25 passed in Berlin, and 16:57 was stored as 17:00. A January evening in Los Angeles counted against February.

**Cause.** The rules knew only UTC and the first gate.

**Fix.** They go by the charter's calendar. Where gates fall on the clock's hours, the console takes no other start.

**Test.** `test_an_event_starts_on_the_hour_of_the_boards_zone_and_at_no_other_time`, in `tests/console/test_events.py`. In a browser: `test_an_event_starts_on_the_hour_of_a_zone_that_is_half_an_hour_off`.
