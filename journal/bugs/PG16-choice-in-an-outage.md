# PG16: a choice in an outage was not named

Status: fixed

**Found by** an independent test of the pages, in a browser on a real deployment.

**How it showed.** The device obeyed, and its card said that it carried on as before.

**Cause.** That was the only sentence for a home with no price.

**Fix.** The card names the choice.

**Test.** `test_a_choice_that_counts_in_an_outage_is_named` in `tests/pages/test_home_reasons.py`.

**Cost.** Nothing that was measured.
