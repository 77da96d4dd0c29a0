# An ended alarm was missing until a reload

Status: fixed

**Found by** an independent test of the console's page.

**How it showed.** After a restart, the page lacked the last alarm.

**Cause.** It fetched the history only when the record or the present problems changed.

**Fix.** It also does so every five seconds.

**Test.** `tests/pages/test_console_scheduling.py`, in Chromium at 360 px.

**Cost.** Nothing.
