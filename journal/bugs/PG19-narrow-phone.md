# PG19: the home's page did not fit 320 px

Status: fixed

**Found by** an independent test of the pages, in a browser on a real deployment.

**How it showed.** It scrolled sideways, showed backticks, and called expensive power cheap enough.

**Cause.** Buttons could not wrap, and the words did not look at the price's level.

**Fix.** They wrap, and the words agree with the level.

**Test.** `test_a_choice_that_counts_in_an_outage_is_named`, and `test_power_that_the_page_calls_expensive_is_not_called_cheap_enough` in `tests/pages/test_home_reasons.py`.

**Cost.** Nothing that was measured.
