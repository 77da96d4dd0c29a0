# Y7: The CSV was of the day shown before

Status: fixed

**Found by** an independent test of the console in a browser.

**How it showed.** Pressing CSV just after picking a day saved the earlier one.

**Cause.** It saved the rows that had last been drawn.

**Fix.** It fetches those that are chosen. The page says that it is loading, and clears the date when it leaves that day.

**Test.** `test_the_day_on_which_the_clocks_go_back_is_shown_and_saved_whole_as_soon_as_it_is_picked`, in `tests/pages/test_console_verdicts.py`.
