# Lists and refusals were not in plain words

Status: fixed

**Found by** an independent test of the console's page.

**How it showed.** An ended relief read `over`, a cancelled outage `back`, and refusals had `cap_kw`, `1e+07` and a parser's words. A relief's alarm spoke of a silent meter while it read. Dates did not name their zone.

**Cause.** The page showed the API's own words.

**Fix.** Each has words of its own. The page rewords refusals in one place, but for those of a file, whose columns have the API's names.

**Test.** `tests/pages/test_console_scheduling.py`, in Chromium at 360 px.

**Cost.** Nothing.
