# Q10: a charger's queued readings were counted twice

Status: fixed

**Found by.** An independent test of chargers and inverters, on real processes.

**How it showed.** The car was stopped at 2.97 of 5.5 kWh.

**Cause.** Older readings after a triggered one were taken for a register that had begun again.

**Fix.** A reading with an earlier stamp and no higher register is dropped, with its power. That is right in either order, so it does not rest on which the standard allows.

**Test.** `test_readings_that_a_charger_kept_and_gives_after_its_present_one_change_nothing` in `tests/devices/test_meter_values.py`.

**The long case.** With 8 minutes offline, the tester's script outlasts its rig's 100 intervals of bids, so the car is held at 2.96 kWh while it still bids for more.
With 280 intervals of bids and a departure in 24 minutes, it gets 5.52 of 5.5 kWh. Release 0.3.0 then stops it at 2.98.
