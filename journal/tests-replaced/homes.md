# Tests of a home's limits that were replaced

| the old test | the promise that it guarded | what guards that now |
|---|---|---|
| `test_a_home_over_its_rating_runs_on_its_own_defaults_until_it_is_within_it` put 8 kW beside a 5 kW battery, on a rating of 10 | A home beyond its rating is left out, says why, and lets its devices go | The same test, with 16 kW. The old house is now cut to its rating, which `test_a_bid_is_cut_to_its_homes_rating_so_that_nobody_sees_it_left_out` guards |
| `test_trying_again_costs_ever_fewer_intervals` expected a wrong ledger in intervals 0, 1, 14 and 39 | Retries grow rarer | `test_retries_come_ever_more_seldom_and_are_marked_stale`: wrong only in 0 and 1, and retried in 14 and 39 |
| `test_one_that_never_moves_is_turned_down_for_an_interval_to_find_out` expected a wrong first interval, and right ones from the fourth | A device that never moves is found | The same test. It is right from the third, and the device must be running in the first, which panels now get right |
| The xfails of `main_fuse_kw` alone, and of panels behind a meter with no `includes` | As their names said | `test_a_fuse_that_is_given_only_in_kilowatts_is_kept_on_each_phase`, through a home's file, and `test_panels_are_counted_once_from_the_start_though_their_meter_has_no_includes` |
| `test_ocpp_with_a_late_car_behind_a_meter_and_a_fuse` had a house of 9 kW on `main_fuse_kw = 14` | The car gets the room that is left | The same numbers. Its meter has `phases = 3`, since the house would otherwise count as 39 A on one phase of 20 |
