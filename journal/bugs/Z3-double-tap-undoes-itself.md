# Z3: a double tap undid itself

Status: fixed

**Found by.** An independent test of the home's page, in a browser on a running deployment.

**How it showed.** Two taps on "Charge now" said "Saved", and left it off.

**Cause.** The opposite button appeared under the finger.

**Fix.** Buttons take no tap from a switch's press until 0.8 s after its answer.

**Test.** `taps_charge_now_twice_and_cancels_it` in `tests/pages/test_owners_choices.py`.
