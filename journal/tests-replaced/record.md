# Tests replaced when records reached version 6

| old test | the promise that it guarded | the test that guards it now |
|---|---|---|
| `device/test_records.py::test_devices_hold_unless_the_auditor_countersigned_the_record[older version]` | A coordinator can't avoid the countersignature by writing an older version | `test_a_host_takes_no_record_of_an_older_version_than_its_head`, in the same file: the record is now refused altogether |
| `findings/test_n200_retired_and_idle.py`, but for the next two rows | `not_acted` names retired homes if they did not act, and only then | Moved unchanged to `protocol/simulated/test_who_acted.py` |
| `…::test_retired_homes_are_named…[leader, sealed totals, log, grants]` (xfail) | Likewise, when every other list of the pass is lost | `…[leader, sealed totals, log]` there. No grants exist, so that case now loses every copy |
| `…::test_with_concentrators_the_hosts_of_the_leaders_own_cell_keep_the_list` | A new leader learns who took part after the sealed totals and the log are lost | The row above, and `test_record_lists.py::test_leaves_of_any_cells_give_back_the_lists_to_every_reader` for records of several cells |
| `findings/test_w22_false_statements.py`, but for the next three rows | The ledger states nothing false across a change of directory, and the judge notices if it does | Moved unchanged to `protocol/simulated/test_who_acted.py` and `testbed/check/test_false_statements.py` |
| `…::test_and_one_whose_last_record_has_the_random_id_of_an_earlier_release` (one case xfail) | The first `not_acted` after an upgrade omits nobody. An older record does not hold the answer, so no design can promise a list | `ledger/test_earlier_versions.py::test_the_market_goes_on_after_them_and_says_once_that_it_cannot_know_who_acted`: it says "unknown", and never a short list |
| `…::test_the_members_log_shows_no_price_for_an_interval_that_ended_stale` | The auditor's log and the ledger don't disagree on an interval | `test_who_acted.py::test_a_record_that_reaches_the_ledger_late_is_the_auditors_and_the_next_names_all_as_idle`, with the same fault. A signed record is now the ledger's |
| `…::test_the_judge_fails_a_record_that_states_something_false[lists_root]` | The judge checks the root | `test_false_statements.py::test_the_judge_fails_lists_that_are_not_under_the_root` |
| `protocol/test_excerpts.py` | A home can check its own leaf, and can be shown nothing else | `protocol/test_record_lists.py`, with the same forgeries in the new form. Version 5: two tests in `test_earlier_versions.py` |
| `findings/test_w6_versions.py` | A ledger of version 1 opens and is continued | `ledger/test_earlier_versions.py`, for every version. The other two tests moved there unchanged |
| `auditor/test_rules.py::test_the_record_names_the_exact_set…`, the two cases with `packed_left_out` | The auditor signs no other `left_out` | `test_the_records_lists_are_those_of_the_exact_set_and_its_directory`, in the same file |
| `simulated/test_cells.py::test_hosts_beyond_the_first_leaf_get_their_own…` | Each host gets the leaf with its agents | `test_each_cell_has_one_excerpt`, and `test_where_cells_are_scattered…`, which has the old body |
| `simulated/test_cells.py::test_excerpts_cannot_heal_a_ledger_but_they_stop_a_fork` | As its name says | The same test, but the auditor's log is put back too, or it would heal the ledger itself. It no longer calls `audit`, which counts a log that is put back as a fault |
| `ledger/test_command.py::test_an_export_is_verified_and_restored_where_zlib_packs_differently` | As its name says | The same test. It compares fields and hashes, since the compressed leaves are not hashed |
| `findings/test_n361_n365…::test_an_excerpt_does_not_pass_for_a_record[forged.jsonl]` | As its name says | The same test. The line is now refused as "not a record" |
| `findings/test_n91_limits_for_holding.py::test_a_generator_holds_in_a_third_shortage_too` (xfail) | Promise 4 as it was worded. Passing it would make a shortage last for ever | In `simulated/test_lasting_shortage.py`, where the rest moved unchanged: `test_but_does_for_a_third_shortage` and `test_its_host_moves_it_for_no_other_stale_interval`. What is still open is the strict xfail `test_the_ledger_says_what_it_was_told_in_that_shortage` |
| `findings/test_ledger_verifies_from_its_page.py` | A ledger can be verified from its page alone | `ledger/test_outside_verifier.py`. It is stricter: the newest record's `status` and `committed_at` can no longer be altered |
| `transport/test_sizes.py::test_a_home_shows_no_more_records_at_once_than_fit` | What an honest host shows fits in a frame | The same test, at 4,000,000 homes too and with three random lists. It calls `one_batch`, which the store uses, in place of the store |
| `ledger/test_stored.py::test_a_record_read_alone_is_checked_in_every_bit` | No flipped bit gives a wrong record | The same test. Leaves are hashed before compression, so a flip that leaves every field as it was may pass, as it did for version 5 in cells |
