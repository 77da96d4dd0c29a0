# Z4: a departure that had been replaced came back as missed

Status: fixed

**Found by.** An independent test of the home's page, in a browser on a running deployment.

**How it showed.** Going back to the file's departure, after it had passed, charged the car at any price.

**Cause.** A choice that equalled the file's was deleted, and the charger's session had gone on counting down to the file's.

**Fix.** The choice stands, and the session goes by the departure in force.

**Test.** `test_a_departure_that_passed_while_another_was_chosen_was_not_missed` in `tests/devices/test_notes.py`, and `goes_back_to_the_files_departure_once_it_has_passed` in `tests/pages/test_owners_choices.py`.
