# Review of the tests and arguments in "Make a home's and a gateway's default set-up safe"

| test or argument | verdict |
|---|---|
| `test_retries_come_ever_more_seldom_and_are_marked_stale` | Stricter. No test of retries has a cap below a car's least current (N880) |
| `test_one_that_never_moves_is_turned_down_for_an_interval_to_find_out` | Stricter, by one interval |
| The xfail of `main_fuse_kw` alone | Its successor is stricter |
| The xfail of panels behind a meter | The same case, now passing. None has a stray negative reading (N882) |
| `test_ocpp_with_a_late_car_behind_a_meter_and_a_fuse` | **Weaker.** Its file gained `phases = 3`. The old file is one that 0.3.0 allows, and such homes now lose their charging (N883) |
| `test_a_taper_does_not_hurry_the_next_stay`, `test_one_damaged_row_costs_only_its_own_agent_and_interval` | Stricter |
| K10: a flipped digit, or a cut of only new rows, can't be seen without checks | Sound. But the fix hides cuts that were seen before (N881), and file-gateway.md no longer says that the same cut twice can go unseen |
| K12: only a step shows what load a meter includes | Sound |
| K13: a small sum does not show its phases | Sound. The stated cost leaves out the heating (N883) |
