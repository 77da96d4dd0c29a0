# An ended alarm of a relief forgot its worst

Status: fixed

**Found by** an independent test of the console's page.

**How it showed.** It had been 44.8 kW over, and said 10.

**Cause.** The problem had no extent.

**Fix.** It has one, in doublings, so that noise does not undo an acknowledgement. Its exact size tells the worst moment within one, as for `over_limit`.

**Test.** `test_an_alarm_that_has_ended_keeps_the_worst_excess_and_speaks_of_no_silent_meter`.

**Cost.** Nothing.
