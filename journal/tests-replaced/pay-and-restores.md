# Tests that changed with the fixes to pay and restores

| old test | the promise that it guarded | what guards it now |
|---|---|---|
| `tests/authority/test_settlement.py`, the case `a whole event`. It made only December's part of an event stale, and paid a member who sat out January's fresh part | An event with no fresh interval costs no member | The same case and credits, with the whole event stale. `test_who_sat_out_an_event_across_a_months_end_goes_by_the_whole_event` has the old input |
| `tests/authority/test_restored_register.py::test_a_backup_signs_no_more_versions_by_itself_than_nodes_can_tell_from_their_own`, which stopped at the limit of 32, and failed for an early copy | Nodes refuse a directory from an old copy | `test_nodes_tell_an_old_copys_versions_from_their_own_however_many_it_signs`, which signs 70 versions from each kind of copy |
| `tests/authority/test_pending_join.py`, whose homes had no bids | A forgotten home joins again, and both joins end confirmed | The same test. Its homes now bid, since only a counted bid confirms a join |

**Second reading,** from the diff alone. All three are as strict or stricter. The old case of a whole event paid a member who had sat it out, and an expected failure of the second test now passes. The new test of a month's end has a story of that kind, and not the old input itself.
