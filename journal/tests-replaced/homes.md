# Tests of a home's limits that were replaced

| the old test | the promise that it guarded | what guards that now |
|---|---|---|
| `test_a_home_over_its_rating_runs_on_its_own_defaults_until_it_is_within_it` put 8 kW beside a 5 kW battery, on a rating of 10 | A home beyond its rating is left out, says why, and lets its devices go | The same test, with 16 kW. The old house is now cut to its rating, which `test_a_bid_is_cut_to_its_homes_rating_so_that_nobody_sees_it_left_out` guards |
| `test_trying_again_costs_ever_fewer_intervals` expected a wrong ledger in intervals 0, 1, 14 and 39 | Retries grow rarer | `test_retries_come_ever_more_seldom_and_are_marked_stale`: wrong only in 0 and 1, and retried in 14 and 39 |
| `test_one_that_never_moves_is_turned_down_for_an_interval_to_find_out` expected a wrong first interval, and right ones from the fourth | A device that never moves is found | The same test. It is right from the third, and the device must be running in the first, which panels now get right |
| The xfails of `main_fuse_kw` alone, and of panels behind a meter with no `includes` | As their names said | `test_a_fuse_that_is_given_only_in_kilowatts_is_kept_on_each_phase`, through a home's file, and `test_panels_are_counted_once_from_the_start_though_their_meter_has_no_includes` |
| `test_a_lasting_gap_between_the_ledger_and_the_house_is_reported` was eased twice: five intervals for four, and a note counted as a report | As its name says | Both are undone. Silence is now reported between gates, and a battery bids no export that another would store. Unless a device is offline, the gap must now close too. Seeds 23, 24 and 32 failed the first form, and are added |
| `test_one_that_stores_what_another_battery_gives_is_reported` had a battery with three modes | Such a gap is reported | The same test, with a battery that is not listed, and gives only between gates. The old house has no gap now: `test_a_battery_bids_no_export_that_one_with_modes_would_store` |
| The xfail `test_a_setpoint_lapses_on_time_by_a_clock_that_is_slow` compared a profile's duration | As its name says | The same name, on the limit that the charger would keep, after three timestamps. One alone may be from its queue |
| `test_so_it_is_after_the_agent_restarts` had a car that had had nothing | A transaction that was cut off is begun again | The same test. The count must last too |
| `two_days` in `test_sg_ready.py` reported 0 kW of a pump that ran | The rules of SG-Ready | The same checks. It reports what the pump draws |
| `test_a_fuse_that_is_given_only_in_kilowatts_is_kept_on_each_phase` had a car that could wait | As its name says | The same house and figures, with a car that is due. 3 × 13 A now passes. One that can wait gets less, which `test_a_fuse_in_kilowatts_leaves_room_for_a_kettle_on_the_cars_phase` guards. A review found a version with a smaller house weaker, so that was undone |
| `test_powers_by_the_phase_keep_the_fuse_at_a_low_voltage` passed only with `volts = 212` in the file, and expected 40 A | A phase that is read in kW keeps the fuse, and its room is used | The same name, with the default `volts`, at 212 and 230 V. The limit of 2 s over is the same. It must end between 36 and 40 A, since a tenth is now kept back |
| `test_a_car_gets_what_its_phase_has_left_on_however_many_phases` expected 25 A from readings in kW | As its name says | The same test expects 22.5 A from those, as closely. Its other cases are as they were |
