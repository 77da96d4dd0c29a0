# Q3: a hybrid's battery that booted late was counted twice

Status: fixed

**Found by.** An independent test of chargers and inverters, on real processes.

**How it showed.** Fresh records counted -5 kW for -2.

**Cause.** Whether it was a hybrid was settled at each scan.

**Fix.** The battery is looked for at each reading until it is seen, and then remembered. Any control of the whole output is ended. A scan that ended at a refusal is made again every 30 s.

**Test.** `test_a_hybrid_is_known_though_its_battery_boots_after_its_inverter` in `tests/devices/test_shared_inverters.py`.
Model 704 has `test_its_battery_is_no_longer_steered_by_its_whole_output_once_it_has_booted`.
