# Simulated tests replaced with the prepared pass

All are in `tests/protocol/simulated/`, but for the last.

| old test | the promise that it guarded | what guards that now |
|---|---|---|
| `test_clearing`: `without_recovery_churn_makes_a_phantom_imbalance...` | A total with masks left on is never committed | `if_the_masks_of_an_absent_home_are_left_on_the_equation_catches_it` |
| `test_clearing`: `gossip_is_spent_only_on_a_window_that_a_tree_has_placed` | Gossip runs once an interval | `gossip_is_spent_only_once_the_price_is_known` |
| `test_clearing`: `the_rest_clear_without_hosts_that_reach_only_the_coordinator` | An island's sum is not shown | `the_rest_clear_without_an_island_of_homes`, with a host for each home. A host of many needs no edge |
| `test_clearing`: the three tests of a stalled host | One stalled host costs a bounded time | The same, with 2.5 s in place of 3.2. One that stalls through the preparation costs under 0.5 s, which the xfail `..._is_waited_for_only_once` had asked for. That host now has no generator: see below |
| `test_clearing`: `too_few_homes_are_refused[8000]`; `test_misdeeds`: `a_fraction_of_the_fleet...` | Too few homes give no fresh record | The same with a stall of 30 s. One of 8 s is now waited for, and the interval is fresh with every home |
| `test_misdeeds`: the cases with a fanout of 4 | No one home makes an interval stale | The same misdeeds with the usual fanout. The fanout no longer touches the total |
| `test_repair`: `each_lie_is_repaired_in_its_pass`, `also_when_homes_crash...` | A lie costs no pass and no honest home | `test_misdeeds`, `tests/protocol/lies`, and `test_examination`: `only_the_liar_is_named_when_homes_crash_on_both_sides_of_it` |
| `test_repair`: `a_home_with_no_route_to_the_reader...` | Such a home keeps its place | `test_examination`: `a_home_whose_parent_hears_nothing...`. The limit of 1 s is gone: on the whole grid a parent waits 0.8 s for each level |
| `test_repair`: the two on gossip turning to the sum | A record says `gossip` only if that converged | `test_examination`: `a_record_says_gossip_only_if_that_converged...`, with 80% loss, since it now converges under 40%. A false mass is `false_shares` in `test_misdeeds` |
| `test_cunning_homes`: four on running sums, weights and copies | One home's lies about what it passed on cost only itself | `a_branch_that_names_other_hosts_than_it_holds`, and the misdeeds `false_sum`, `frames_a_child`, `hides_a_child` and `withholds_evidence` |
| `test_cunning_homes`: `two_homes_cannot_frame_a_third` | The same | Stricter: the victim is no longer listed, and both liars are left out |
| `test_lost_neighbours`: `a_false_copy_of_a_crashed_homes_input...` | A neighbour can't spoil a dead home's input | No copies exist. A branch is signed: `frames_a_child` |
| `test_lost_neighbours`: the counts of passes in four tests | Backups come in time | The same outcomes, in one pass. A large host that cuts itself off now takes part |
| `test_own_price`: `devices_act_on_forged_totals_and_all_raise_the_alarm` | Devices don't confirm forged totals | `devices_cannot_tell_the_price_of_totals_that_leader_and_auditor_forge_together` |
| `test_own_price`: `a_device_from_which_the_ratio_is_withheld...` | It acts, and says so | `a_device_that_is_given_no_ratio_asks_its_cell_or_else...` |
| `test_slow_hosts`: `a_host_on_a_slow_line_is_left_out_only_once` | A slow line takes part | `..._is_never_left_out` |
| `test_slow_hosts`: `one_home_has_its_extra_time_once_a_pass...` | One home costs a bounded time | `one_home_costs_a_bounded_time...`, with 3.4 s in place of 6.2 |
| `test_slow_hosts`: `a_host_that_always_stalls_is_never_waited_for_although_it_carries_generators` | It costs a bounded time | `a_host_with_a_generator_that_always_stalls...`. **Changed:** a stall of 2 s now costs 2.5 s and keeps the generator. One of 8 s costs 5.5 s, where any cost 3.2. No host has a history any more |
| `test_slow_hosts`: `a_host_that_cuts_off_its_homes_in_turn_costs_one_pass` | It costs little | `a_host_that_cuts_itself_off_costs_no_time_and_no_pass` |
| `test_cells`: `cells_begin_one_after_another...` | `spread_s` works | The setting is gone. The echo clock covers a shared queue |
| `test_cells`: three on a cell that is cut off | It costs no home, or is left out in the end | `a_cell_that_is_cut_off_for_a_while_costs_no_home_and_no_further_pass`, `..._that_stays_cut_off_is_left_out` |
| `test_auditor`: `a_generator_that_never_gives_its_row_costs_one_more_pass` | It is left out | `..._is_left_out_of_the_same_pass` |
| `../test_tables`: `a_device_only_moves_forward` | A device gives each thing once | `tests/protocol/device`: one row for each plan |
