# A peak of 1,047.8 kW read 1.0 MW

Status: fixed

**Found by** an independent test of the console's page.

**How it showed.** It could not be held against a limit.

**Cause.** Megawatts had one decimal.

**Fix.** They have up to four digits, in alarms too, and the day's figures are in kW.

**Test.** `tests/pages/test_console_scheduling.py`, in Chromium at 360 px.

**Cost.** Nothing.
