# Z8: a restart forgot what a car had had

Status: fixed

**Found by.** An independent test of the home's page, in a browser on a running deployment.

**How it showed.** A car that needed 0.4 of its 2.0 kWh took all 2.0 again.

**Cause.** The count was only in memory.

**Fix.** The registers are noted every 0.1 kWh, with their transaction, or with the note that the charger ended it at 0 A. A restart is treated as a reconnection, so any sign of another car still starts afresh.

**Test.** `test_what_a_car_has_had_outlasts_restarts_unless_it_may_be_another` in `tests/devices/test_notes.py`, and `saves_just_after_a_restart_that_keeps_the_cars_progress` in `tests/pages/test_owners_choices.py`.
