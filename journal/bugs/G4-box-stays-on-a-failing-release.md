# G4: a box went back to a release that can't run, and stayed there

Status: fixed

**How it showed.** An independent test of boxes' updates found it. The good release's trial fell in a broker's outage. 300 records later the box had not tried again.

**Cause.** The next try was due after 288 records, as the failing child reported them. It reported none.

**Fix.** Tries are timed on the box's own clock. While the settled release keeps stopping, they come every three intervals, without limit.

**Test.** `test_a_box_whose_settled_release_cannot_run_tries_until_its_line_is_back` and `test_a_box_that_hears_no_record_still_tries_daily`.
