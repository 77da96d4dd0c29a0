# Nominations and plans were not among the changes

Status: fixed

**Found by** an independent test of the console's page.

**How it showed.** Nothing said who had nominated, withdrawn or fixed what. A nominated plan still offered to be nominated.

**Cause.** Changes were only controls, which records list. A post names no token, and is dropped once it is replaced.

**Fix.** The console keeps the last 50 in a signed notice. As controls they would have used up the 100 that may wait for a gate. A plan says whether the schedule has it.

**Test.** `tests/pages/test_console_scheduling.py`, in Chromium at 360 px.

**Cost.** One more read of the store at each poll. That list is not in a backup.
