# Tests that counted rounds and trees of one level replace

[The closing rule](../design/counted-rounds.md) drops the rules for earlier stalls and the watch on far homes on purpose. The rows
marked *weaker* pinned those rules, and no promise asks for them: promise 5 excuses a stalled host. Their old cases stay, as
expected failures.

| test | what it guarded | what guards that now |
|---|---|---|
| `test_debtors.py`, all but the next two | Patience, work, and a clock that stands in an outage or a pause | `test_closing.py`, case for case. An outage's case has a later limit, since the host now gets its whole patience afterwards. The clock may now move by a tick in one step, and not by twice the real time |
| `test_no_silence_is_long_enough_before_the_third_ask` | A lost ask costs no place | `test_it_has_been_asked_at_least_three_times_in_time_to_answer`, also for a far home |
| `test_one_whose_third_ask_fell_while_a_crowd_owed_still_gets_its_copies_and_the_time_to_answer`, `test_a_home_whose_asks_were_held_back_still_has_time_to_answer_them` | Time in a queue is not held against a host | `test_a_host_has_its_whole_patience_once_a_crowd_has_paid` |
| `test_once_a_third_of_the_hosts_have_stalled_a_longer_stall_leaves_nobody_out[4]` | A stall of 3 s is outlasted once a third of the hosts have stalled | *Weaker.* The case of 1.4 s stays |
| `test_the_one_home_on_a_lossy_line_is_not_left_out_again` | A home that has stalled gets 3.4 s for a day | *Weaker.* `test_a_home_that_a_stall_has_left_out_of_a_large_fleet_has_time_for_as_long_a_one_at_the_next_gate`, for a stall of 0.6 s |
| `test_a_far_home_that_died_before_the_gate_is_not_waited_for_again` | Such a home costs under 2 s | The same limit, among 200 homes in place of 70. *Weaker* in a fleet of under 200, where it costs 3.6 s |
| `test_a_queue_that_moves_is_not_asked_again` | As it says | The same, without its patch of a constant |
| `test_a_last_call_that_is_lost_costs_nobody_their_place` | As it says | The same. A last call is now the ask for a branch, and three of those are lost |
| `test_gossip_converges_though_homes_die_more_often_than_it_takes_to_converge` | As it says | The same, with a death every second, since gossip now ended before six had died at one in two seconds |
| Every case with the place `relay` | Faults and lies of a host that has both a parent and children | No plan has one. The cases `root` and `leaf` stay, and the single cases now use one of those |
| `test_a_root_that_lists_a_dead_grandchild_does_not_cost_the_relay_between_them_its_place` | A root's false list costs no other host its place | `test_a_root_that_lists_a_dead_host_of_another_tree_does_not_cost_that_hosts_root_its_place` |
| `test_a_home_whose_parent_hears_nothing_is_asked_directly_and_keeps_its_place` | As it says | The same, with another host, since the first is now a root |

Three expected failures now pass, and have lost their marks: the late leader in `test_no_time_to_spare.py`, one case of
`test_hosts_that_have_stalled_win_a_dead_one_no_time`, and the dead home on the longest ladder in `test_slow_homes.py`.
A fourth, of a directory in mid-clearing, passed only because a pass is quicker. It fails again with a delay of 2.0 s for 1.6.

A model that did not write the change has reviewed it. It found that fourth test, two tests that had lost a child's side with the
place `relay`, the bound on the clock, and that the weaker cases had been deleted. All are mended above. It found the rest as strict.

After that review, the planted bug `no-grace` was given 30 seeds to show in, for 12. A generator now has 5 s even without grace, so
the first seed that shows it is 14.
`test_thin_masks_are_averaged_away`, a control of the attack, now holds the mean of seeds 1 to 3 to the same limit of 0.2. Seed 1
alone gave 0.198 once the messages had changed. The three give 0.234 together, and gave 0.238 at e8a9c231.

Another model that wrote none of it has read those two changes, and `five_homes.txt`. The control of the masks is as strict, and
rests less on one seed. That of `no-grace` is *weaker*: a short campaign is now less likely to notice that grace has gone.
The list of messages differs only by the echoes and the ratio's chain, as designed.

`test_closing.py` now tells `Debtors` which hosts are a crowd, since the clock no longer stands for unpaid bids. Its limits are unchanged.

A model that did not write the change has read that last one. It is as strict, and tells `Debtors` only what `CellPass.run` does.

`test_a_dead_host_is_waited_for_a_little_longer_with_each_near_miss_up_to_a_limit` pinned a gain for each near miss, which is no longer the rule.
`test_a_dead_host_is_waited_for_while_late_answers_keep_coming_up_to_a_limit` keeps its two cases of no gain, and its limit of 1.1 s.
The test of a packet that is lost twice is unchanged.

A model that did not write the change has read those two. The new test pins its rule as closely, with one more case. The rule itself is *weaker*
for a burst of near misses: twenty at once now win 0.45 s, not 1.1 s. The known issue on lost packets has the cost.
