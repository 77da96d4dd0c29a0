# Tests of the OCPP and SunSpec adapters and the blueprints that were replaced

| the old test | the promise that it guarded | what guards that now |
|---|---|---|
| `test_redialling_a_sunspec_device_does_not_renew_its_old_setpoint` waited for a trial of the timeout on each new connection | An old setpoint is not renewed by a redial | The same test. The timeout is now tried once, to spare flash, so it checks that the device's own deadline has not moved, and that a fault is shown |
| `test_trouble_is_reported_and_ends_by_itself` expected "neither model 704 nor 124" from an inverter that is listed as a battery | Trouble is reported | The same test. Reading comes first, so the message names the missing state of charge. `test_an_inverter_that_cannot_be_steered_is_still_read` has the missing control |
| `test_an_inverter_that_is_held_at_zero_offers_its_sun_until_it_sleeps` called private methods | As its name says | The same test, through the running adapter |
| `test_the_bodys_register_counts_though_nothing_says_where_it_began`, two cases that were expected to fail | A car gets `energy_kwh`, and no more than it need | `test_if_nothing_says_where_it_began_the_car_gets_no_less_and_is_still_metered`. No design passes the old one: `test_nor_is_other_load_if_the_whole_stations_register_is_the_only_one` has the same kind of messages, and needs the opposite |
| `test_a_new_chargers_readings_count_though_they_come_at_once_from_its_queue`, with 3 kWh an hour, and `test_so_do_those_of_a_register_that_moves_less_often_than_it_is_sent`, with 3 kWh each half hour | Queued and coarse readings count | The same tests and totals, with steps that five minutes could have given. A larger step now gives the car more, never less: `test_a_step_that_five_minutes_could_not_have_given_costs_the_car_nothing`. The old steps can't be told from `test_a_change_of_register_across_a_long_silence_is_not_counted`, which now passes unchanged |
| `test_a_charger_that_has_just_booted_is_steered_until_it_charges_with_no_time_told` | A charger whose clock is unknown is not bid as steerable while it charges | `test_nor_after_a_boot_which_its_transaction_may_outlive`, which also covers a suspended one |
| `test_but_it_is_held_once_it_says_that_it_charges`, `test_one_that_was_slow_to_stop_gets_the_ordinary_profile_again` | A fast clock does not charge past a setpoint, and a right one is let go on time | `test_it_is_steered_from_its_first_timestamp`: it has no setpoint until then. The profile that was put off by a day is gone |
| `test_a_right_clock_is_not_held_for_a_day_because_its_car_is_slow_to_stop`, which called a deleted method. 15 s was expected to fail | As its name says | The same name, on the profiles that are sent, for 6, 15 and 200 s |
| The end of `test_a_session_counts_from_plugging_in_until_the_next_departure` wanted "nonsense" for a register that drops | A bad register costs the car no energy | The same test wants the count to stand, since "nonsense" freed a waiting car. Also `test_a_register_that_drops_takes_nothing_back_and_adds_nothing` |
| `test_a_charge_for_part_of_an_interval_ends_on_time_and_is_not_begun_again`, `test_an_awkward_charger_is_started_steered_metered_and_handed_back` | As their names say | The same tests. They now expect `numberPhases`, and the transaction's own profile |
| `test_a_setpoint_that_comes_late_is_not_followed_past_its_end` ran two templates as Python | As its name says | The same test and cases, on the whole blueprint, rendered by Jinja |
