# Q6: a hybrid's strong sun was silently dropped

Status: fixed

**Found by.** An independent test of chargers and inverters, on real processes.

**How it showed.** Fresh records counted +1 kW for -4.5.

**Cause.** The panels were rated by the inverter's output, though they also charge the battery. Their standing fault hid the report.

**Fix.** A hybrid's panels are believed up to the battery's power more, which mends existing files too. Nonsense is reported beside a fault.

**Test.** `test_its_panels_may_give_its_whole_output_and_charge_its_battery_and_any_more_is_reported` in `tests/devices/test_shared_inverters.py`.
