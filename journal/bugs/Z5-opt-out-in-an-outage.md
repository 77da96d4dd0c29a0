# Z5: an opt-out let nothing go in an outage, and hid the outage

Status: fixed

**Found by.** An independent test of the home's page, in a browser on a running deployment.

**How it showed.** The page said that devices followed their own settings, while the battery was held at -5 kW.

**Cause.** Only a record let the devices go. The page went by the bid, and a pause or opt-out took the place of the reason.

**Fix.** A hold in the event lets them go too. `HomeStatus.control` gives the state from what the devices are told, and the reason is shown beside a pause or opt-out.

**Test.** `is_let_go_in_an_outage_and_told_of_it` in `tests/pages/test_owners_choices.py`.
