# Reliefs and the schedule did not fit a phone (also PG4)

Status: fixed

**Found by** an independent test of the console's page.

**How it showed.** A relief's buttons were past the right edge. The schedule's buttons were spelt downwards, and a price of 100 read 10.

**Cause.** Those rows did not wrap as the events' do, and the form had two columns at any width.

**Fix.** The rows wrap, the form has one column where two don't fit, and no button breaks within a word.

**Test.** `tests/pages/test_console_scheduling.py`, in Chromium at 360 px.

**Cost.** Nothing.
