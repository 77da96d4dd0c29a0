# The page's question gave other times than were used

Status: fixed

**Found by** an independent test of the console's page.

**How it showed.** A relief for 20:17 began at 20:25, and an event for 21:02 at 21:05.

**Cause.** It repeated what was typed.

**Fix.** It gives the gates, for reliefs, events and nominations.

**Test.** `tests/pages/test_console_scheduling.py`, in Chromium at 360 px.

**Cost.** Nothing.
