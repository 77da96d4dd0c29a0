# PG12: an event promised a saving that did not come

Status: fixed

**Found by** an independent test of the pages, in a browser on a real deployment.

**How it showed.** The card promised 0.400 a kWh, and the price rose by 0.037.

**Cause.** The premium is only what devices plan with.

**Fix.** The card says so, and where to ask for the credit's figures.

**Test.** `test_an_event_promises_no_saving_and_says_where_to_ask_for_the_credit` in `tests/pages/test_home_reasons.py`.

**Cost.** Nothing that was measured.
