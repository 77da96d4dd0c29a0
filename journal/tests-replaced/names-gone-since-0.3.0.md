# Tests of ead538d1 whose names are gone

A script compared the syntax tree of each such test, which no other record names, with every new test. Of 56, 46 have a successor with the same body, and four differ only in a mark or an import. These are the other six.

| the old test | what guards that now |
|---|---|
| `test_the_auditor_gets_what_the_board_signs_and_a_wrong_programme_changes_nothing` | It was lost when a new file took its file's name. It is back, unchanged |
| `test_one_host_in_twelve_is_reason_enough` | `test_one_host_is_reason_enough[12]` |
| `test_and_they_clear_however_their_messages_are_timed`, an xfail on timings 12 to 79 | `test_tiny_cells_clear_under_heavy_faults…` must pass on timings 12 to 18 |
| `test_hosts_that_have_stalled_win_a_dead_one_no_time` | X7 of [the hosts' tests](eased-hosts.md) |
| `test_hosts_that_stay_stalled_get_a_stale_record_by_the_deadline` | X5, there |
| `test_one_whose_stall_ends_at_the_gate_costs_at_most_one_more_stall` | X12, there |
