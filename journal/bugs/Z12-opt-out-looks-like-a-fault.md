# Z12: an opt-out looked like a fault

Status: fixed

**Found by.** An independent test of the home's page, in a browser on a running deployment.

**How it showed.** "No price now", "away or too slow", and "missed 6 of the last 12 prices".

**Cause.** The page knew only the home's own setpoints, and forgot an opt-out once it was taken back.

**Fix.** The price comes from the newest record, and the home remembers which interval it last sat out.

**Test.** `loses_the_data_dir_in_the_event_and_then_takes_part` in `tests/pages/test_owners_choices.py`.
