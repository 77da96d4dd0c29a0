# Tests of the field that were replaced

| old test | the promise that it guarded | the test that guards it now |
|---|---|---|
| `testbed/field/test_runs.py::test_a_concentrator_that_is_killed_in_mid_clearing_costs_only_its_cell` | A dead concentrator costs no interval, and no other cell's homes. It showed that the kill had struck by a lost home or a second pass, and now there is neither | `test_a_concentrator_that_is_killed_in_mid_clearing_costs_no_home_its_place`, in the same file: the kill falls between gate and commit, and nobody is left out |

Someone who did not write the new test has checked it. It is stricter.

Two more tests changed with the rules for overload.

| test | what was wrong with it | the change |
|---|---|---|
| `test_a_host_that_stalls_through_the_preparation_...` | Its stall of 2 s began 2 s before the gate. In one interval the host was ready 20 ms after the gate, and rightly took part | The stall is 2.5 s. A second test keeps 2 s, and allows either outcome |
| `test_a_row_that_the_network_holds_up_is_a_known_exposure` | In a tree, a row reaches the cell alone only by chance, and did in none of four seeds | It also runs with gossip, where the exposure showed in all six seeds tried, and must show only there |

`test_every_rule_has_a_weakening` exempts `check_imbalance`, which guards no privacy. Its control is in `test_nor_can_it_feign_a_shortage`.

| old test | the promise that it guarded | the test that guards it now |
|---|---|---|
| `test_graph.py::test_backup_neighbours_step_over_the_crashed_homes_of_live_hosts` | A crashed home of a live host costs no other home its cover | None is needed in the graph: masks are now between hosts, so such a crash removes no edge |
| `test_graph.py::test_hosts_and_the_coordinator_number_edges_alike` | Masks cancel | `test_both_ends_and_the_cell_see_the_same_edges` |
