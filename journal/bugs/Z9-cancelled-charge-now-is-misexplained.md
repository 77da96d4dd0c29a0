# Z9: a cancelled "Charge now" was put down to the departure

Status: fixed

**Found by.** An independent test of the home's page, in a browser on a running deployment.

**How it showed.** "It has to charge now, because you leave soon", eleven hours before leaving.

**Cause.** The words mixed the new settings with the old bid.

**Fix.** The status names the choices that the setpoints were bid from. Until they match, the card says that the new choice counts from the next price.

**Test.** `taps_charge_now_twice_and_cancels_it` in `tests/pages/test_owners_choices.py`.
