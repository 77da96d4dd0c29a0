# Tests of a home's limits that were replaced

| the old test | the promise that it guarded | what guards that now |
|---|---|---|
| `test_a_home_over_its_rating_runs_on_its_own_defaults_until_it_is_within_it` put 8 kW beside a 5 kW battery, on a rating of 10 | A home beyond its rating is left out, says why, and lets its devices go | The same test, with 16 kW. The old house is now cut to its rating, which `test_a_bid_is_cut_to_its_homes_rating_so_that_nobody_sees_it_left_out` guards |
