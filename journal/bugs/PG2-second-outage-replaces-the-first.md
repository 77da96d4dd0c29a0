# PG2: a second outage replaced the first without a word

Status: fixed

**Found by** an independent test of the pages, in a browser on a real deployment.

**How it showed.** The outage of the 11th was gone once one for the 20th was planned.

**Cause.** A generator has one outage, and the page did not say so.

**Fix.** The question before the order names the outage that it cancels.

**Test.** `test_they_start_and_are_shown_and_one_ramps_down_and_out_at_a_set_time` in `tests/pages/test_an_engine.py`.

**Cost.** Nothing that was measured.
