| Test changed in 1fb841a4 | Verdict, by reading |
|---|---|
| `test_a_replica_counts_a_break_if_a_write_that_it_never_saw_is_undone` | Stricter: its eased timeout is gone, and a late append must fail |
| `test_an_append_whose_connection_is_lost_is_not_sent_again` | As strict, with a real socket in place of a patch |
| `test_a_break_costs_no_term_if_it_is_over_before_the_gate_by_any_replicas_clock` | Deleted. Its 60 s case asserted the cause of N703, and the successor asserts the refusal. Another test keeps a case in which a break costs no term |
