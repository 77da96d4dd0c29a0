# Changes that had no row

A comparison of the names of tests at e8a9c231 and d5361bbe with this folder found these. A model that wrote none of them read each change.

| old test | commit | promise | guarded now by | verdict |
|---|---|---|---|---|
| `test_a_guard_beside_a_server_of_ones_own_revokes_there_and_outlives_its_restart` | 93fe35b8 | A token stays revoked on a server that something else starts | `…_and_outlives_its_restart_and_reload` | Stricter. It has the same steps, and then a reload |
| The xfail `test_a_liar_is_named_although_the_leader_dies_between_the_commit_and_the_delivery` | adaf1c5b | The next leader names a liar | `…_between_the_pass_and_the_delivery` | Stricter. It must pass, at that moment and two more, with and without cells |
| `test_wait.py`: `test_the_missing_are_late_from_one_and_a_half_times_the_third_reply_plus_a_round`, `test_until_a_third_have_replied_they_are_late_only_after_a_patience_of_silence`, `test_stragglers_have_a_patience_at_most_and_half_of_one_after_a_rush` and `test_one_host_can_move_t_no_further_than_the_honest_replies_next_to_it` | 2333f034 | When a record is sent again, and that no one host can move that time | Their successors, which [changed once more](delivery.md) and are now in `test_broadcast.py` | Each pins the new rule as closely as it did the old. Half a patience after a rush is no longer a rule, and has no test |
| `test_both_attacks_gain_on_whole_ladders` | ecca4f5c | The slow attacks' controls win | `test_the_attacks_gain_on_whole_ladders_and_on_looks_with_no_blur` | Stricter. The same margin, for those two and a third |
| `test_a_directory_that_it_holds_is_acknowledged_and_a_newer_one_is_named` | 72a31251 | The load generator answers a directory that it holds, and stops at one that it can't follow | `test_its_homes_follow_a_new_directory_by_which_some_join_and_others_leave`, since it now follows them | The second half has ended. No test sends it the same directory twice |
