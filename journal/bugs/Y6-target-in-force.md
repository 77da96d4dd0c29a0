# Y6: The page showed a target that was not in force

Status: fixed

**Found by** an independent test of the console in a browser.

**How it showed.** It said 350 kW while an event held the market to 200.

**Cause.** `/api/controls` had only the operator's terms.

**Fix.** It also has `event_target`, with its end.

**Test.** `test_a_cap_is_called_kept_only_if_all_of_its_hour_is_metered_and_it_shows_as_the_target`, in `tests/pages/test_console_verdicts.py`.
