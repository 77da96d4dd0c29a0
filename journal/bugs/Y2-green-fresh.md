# Y2: "Fresh" was shown for an interval with no price

Status: fixed

**Found by** an independent test of the console in a browser.

**How it showed.** With 60 of 142 homes gone, the page stayed green until the deadline.

**Cause.** The page judged the newest record, whatever its age, with its own list of doubts.

**Fix.** `standing_of` gives the verdict for the page and `status`. After a quarter of the deadline it is "late", and `no_price_yet` is raised if too few homes are connected.

**Test.** `test_an_interval_that_waits_for_homes_that_are_gone_is_not_shown_as_fresh`, in `tests/pages/test_console_verdicts.py`.
