# Tests replaced with the simulator's new stories

A seed's story changes with every message of the protocol, so each pin had long stopped playing what it was pinned for.
`excuses` is `tests/protocol/simulated/test_excuses.py`, `lost_neighbours` is `tests/protocol/simulated/test_lost_neighbours.py`, and `stories` is `tests/testbed/simulator/test_stories.py`.

| old test | the promise that it guarded | the test that guards it now |
|---|---|---|
| `test_thin_passes`: seed 7001871 | The judge takes the last home of a cell as a cause for a stale interval, though it still has an excuse | `excuses`: `back_before_the_gate_can_be_the_cause`, and `still_down_cannot`, both moved there |
| seed 8110042 | A host that started by a wrong clock is excused at a gate with no leader | `excuses`: `needs_no_excuse_even_with_no_leader`. Such a host now takes part, so the excuse is gone |
| seed 8180079 | Such a host, at a gate while the ledger is away, costs nothing else | `excuses`: `nor_if_the_ledger_is_away_for_two_gates`, which was a strict xfail |
| seed 503534 | A large misbehaving host's neighbours are not left out with it | `lost_neighbours`: `large_host_that_cuts_itself_off`. It passes with a third of the homes on that host, and is a strict xfail with half. It does not fail when the old cure is taken out |
| seed 501832 | A false copy of a crashed home's input does not cost its host | `lost_neighbours`: `false_copy_of_a_crashed_homes_input` |
| seeds 200991, 303706, 306367 | A home that loses its few edges pass after pass takes part | `lost_neighbours`: `few_edges_that_loses_them_pass_after_pass`. The copies of secret messages are still in `test_thin_passes` |
| seeds 202258, 400623 | A thin total is kept, and opened if the repeat fails or is too slow | `lost_neighbours`: `thin_total_is_opened`, both ways, with and without cells |
| seed 201873 | The last home of a cell, just restarted, does not hold up the fleet | `lost_neighbours`: `last_home_of_a_cell` |
| `does_so_in_no_other_way`, `however_its_messages_are_timed` | Tiny cells under heavy faults fail only for want of time, and should not at all | The last two of `lost_neighbours`, with that seed's cells, faults, misdeed and deadline written out, on a steady market and with no blows. The second is still a strict xfail |
| the two on generators that are taken out, by the fleets of seeds 8200160 and 8240012 | Homes keep their cover | The same tests, with those fleets written out. They now also ask for a fresh record and a clean audit |
| `test_crashes`: 19 `seeds_that_once_failed`, and 33 `later_seeds` | No story breaks a promise. Most causes were in passes that have since been replaced, and no record says which seed had which | `stories`: `every_promise_is_kept`, on 60 stories that are judged by more rules. None of these was scripted |
| `test_crashes`, `test_cells`, `test_grid`: the first 40, 20 and 10 seeds. `test_rated_stories` | The same | The same. Stories that run back to back are no longer drawn; scripted tests still run so |
| `test_grid`: seeds 102 and 127 | Gossip that leaves a sign in doubt turns to the sum | `test_repair`: `gossip_turns_to_the_sum_only_when_in_doubt`, which has no grid connection |
| `test_crashes`: `a_planted_bug_is_caught`, within 300 seeds | The simulator can fail | `tests/testbed/simulator/test_planted.py`, within 4 to 21 seeds, for those bugs and eight more. `answer-before-saving` is scripted: as it was planted, it refused every pass |
| `test_slow_hosts`: seed 60 | A home whose whole cell has crashed is a cause for a stale interval | `excuses`: `back_before_the_gate_can_be_the_cause` |
| `test_n500_to_n502`: three seeds | A concentrator's jumping clock, late orders, and a cell's last two homes | The two scripts that stay in that file. The third moved to `lost_neighbours`, with its fleet written out |
| `test_n115`: seed 98 | A home without neighbours gets its pass, though one was just repeated for slow hosts | The same test, scripted |
| `test_n680`: seed 9300749 | The judge does not blame a generator's right hold | The last of `excuses`. It gives the seed's very finding at 2374d0c, and passes now |
| `test_h7_h8`: seed 701583 | A wait that no liar caused costs nobody a place | Its journal page says that the seed had already stopped drawing that. `withholds_its_last_rounds` stays, and so does `test_slow_hosts` |
| `test_s16`: seed 3199 | A healthy home with few edges is not taken for one that cuts itself off | `lost_neighbours`: `few_edges_that_loses_them_pass_after_pass` |
