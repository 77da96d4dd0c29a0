# PG15: a full car was said to be held back

Status: fixed

**Found by** an independent test of the pages, in a browser on a real deployment.

**How it showed.** So was an empty charger.

**Cause.** A charger with no setpoint is limited for the next car, and every limit made a note.

**Fix.** Neither gets that note.

**Test.** `test_a_full_car_and_an_empty_charger_are_not_said_to_be_held_back` in `tests/pages/test_home_reasons.py`.

**Cost.** Nothing that was measured.
