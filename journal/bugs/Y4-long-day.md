# Y4: The day on which the clocks go back lacked an hour

Status: fixed

**Found by** an independent test of the console in a browser.

**How it showed.** Bars doubled from 02:00, and the CSV had two rows for one time.

**Cause.** A day was 86,400 s, and times had no offset.

**Fix.** A day ends at the next midnight. A chart keeps one offset, and the CSV gives it near a change.

**Test.** `test_the_day_on_which_the_clocks_go_back_is_shown_and_saved_whole_as_soon_as_it_is_picked`, in `tests/pages/test_console_verdicts.py`.
