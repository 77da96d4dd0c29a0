# Tests that are gone or renamed since 95b2a6c3

Of the 23 names that are gone, the entries of this release name all but these. A second reader listed them from the diffs. Each follows from [the rule of doubt](doubt.md).

| old test | now | verdict |
|---|---|---|
| `test_a_dead_host_is_waited_for_little_longer_than_three_lost_packets_would_hold_up_a_live_one` | `test_a_dead_host_of_many_homes_costs_one_long_wait_more…` | **Weaker** on time, by one long wait |
| `test_on_lossy_links_a_host_that_stays_silent_has_the_extra_time_only_once` | `…a_host_that_falls_silent_in_each_pass_costs_one_wait_each_time` | **Weaker.** The second interval has a long wait too |
| `test_it_costs_under_a_second_from_its_second_interval_on` | `test_it_costs_only_that_wait_from_its_second_interval_on` | **Weaker** in two of three cases, by 6.25 s in every interval |
| `test_a_host_whose_reply_comes_too_late_is_never_waited_for` | `…is_waited_for_once` | **Weaker** in the first interval, and as strict later |
| `test_a_total_that_comes_just_as_the_leader_would_ask_again_is_taken` | `test_a_total_whose_seals_are_late_is_taken…` | The same assertions, one wait later |
| `test_a_servers_fault_excuses_no_false_answer_if_the_deadline_leaves_time` | `…whatever_the_deadline` | Stricter |
| `test_and_again_whenever_one_of_those_that_an_outage_took_comes_back`, `test_hosts_that_lost_a_packet_once_win_time_for_one_that_lost_it_twice` and `test_a_dead_host_is_waited_for_while_late_answers_keep_coming_up_to_a_limit` | Deleted with their rules. `test_doubt.py` has the new ones | The limit of 1.1 s on what late answers can win is gone, by design |

The expected failure `it looks like one that stalls` went because its limit rose by a long wait, and not because a dead host costs less.
