# Tests of a home's limits, bids and readings that were replaced

Bare names are in `tests/devices/test_measured_bids.py`, unless a file is given.

| the old test | the promise that it guarded | what guards that now |
|---|---|---|
| `test_a_battery_that_has_run_down_meanwhile_has_the_same_setpoint_or_none`, expected to fail | After a restart a device has the same setpoint, or none. As worded, that asks for a battery to pass its reserve | The promise now says "the same, cut to its owner's limits and marked stale, or none". `test_a_setpoint_that_is_taken_up_is_the_same_or_else_cut_to_the_reserve_and_stale`, in the same file, checks the exact cut and the mark, and that an uncut one is the same and fresh |
| `test_n422_an_inverter_that_was_held_at_zero_through_sunset_offers_nothing`, expected to fail. Its mock had no sun, so always bidding zero passed | Panels are scheduled what they will give | `test_panels_that_were_held_at_zero_deliver_what_they_are_then_scheduled`: sunset, cloud and sunrise, on quick and slow inverters. `test_counted.py` has the same on the simulated SunSpec inverter |
| `test_n422_an_inverter_sees_the_sun_rise_though_a_battery_fills_the_envelope`, expected to fail. It asked for a limit above zero all the time, which passes the envelope | As its name says | `test_panels_see_the_sun_rise_though_a_battery_fills_the_envelope`, which also checks the envelope at every second |
| `test_an_inverter_that_is_held_at_zero_offers_its_sun_until_it_sleeps` | As its name says | Moved to `test_sunspec.py` |
| `test_an_inverter_that_is_slow_to_rise_stays_curtailed_and_keeps_its_sun`, `test_an_inverter_that_has_yet_to_rise_is_bid_as_before_and_stays_curtailed`, `test_so_does_one_that_takes_longer_to_rise_than_is_allowed` | A restart or a new connection frees no curtailed inverter, and it does not lose its sun for good | `test_a_restart_frees_no_inverter_that_is_held_and_its_sun_is_measured_again`. The sun is now measured, and not recalled from the last bid |
| `test_what_the_panels_were_bid_at_comes_from_the_journal`, `test_only_a_recent_offer_is_recalled`, `test_one_that_never_rises_is_believed_after_a_while` | The recalled offer is a recent one, and does not outlast the sun | Nothing is recalled. The test above, and the sunset case |
| `test_a_solar_plant_that_is_out_stays_at_zero_when_the_sun_comes` called a deleted method | As its name says | The same test, on the limit that the adapter is given |
| `test_solar_is_limited_only_when_it_is_curtailed_and_remembers_its_sun`, `test_an_inverter_that_follows_the_sun_is_not_written_to` left it to the adapter to tell a curtailment | As their names say | The same tests, which now set the room that the household gives. `test_at_a_price_that_it_would_take_it_may_follow_the_sun` checks that room |
| `test_charge_now_takes_only_the_room_that_is_left` gave a car 2.5 kW on an envelope of 2.5, by running it at 4.14 for part of the time | "Charge now" keeps the envelope | The same test: that car gets nothing, and one with 4.5 kW of room gets it all |
| `test_n423_a_tick_that_begins_during_the_hang_is_over_in_a_second`, expected to fail, and not strict | A model that hangs does not hold up the adapters | `test_hanging_models.py`: `test_a_tick_that_begins_during_the_hang_is_over_before_it`, where the hang outlasts the test. The other three tests of a hang moved there unchanged |
| `test_it_rests_after_a_sleep[0]`, expected to fail. With relays that report nothing, it has the inputs of `test_it_runs_on_if_the_clock_is_only_set_forward`, and needs the opposite | A pump whose relays opened by themselves rests | `test_sg_ready.py`: `test_after_a_leap_of_the_clock_relays_that_report_are_heard_first`, for both histories, and `test_a_pump_rests_if_its_relay_reports_that_it_has_opened`. The two cases that passed moved there unchanged |
