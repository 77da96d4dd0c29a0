# Z11: the home's page gave times in an unnamed zone

Status: fixed

**Found by.** An independent test of the home's page, in a browser on a running deployment.

**How it showed.** An event was at 07:00 on the home's page, and at 08:00 on the members'.

**Cause.** The home's page used the box's zone.

**Fix.** Both pages show times in the reader's zone, and name it. "Ready by" names the box's zone, by which it goes.

**Test.** `opts_out_of_an_event_that_is_then_moved` in `tests/pages/test_owners_choices.py`.
