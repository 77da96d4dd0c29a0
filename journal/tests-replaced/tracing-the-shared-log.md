# Tests changed when replicas began to trace their log

| old test | promise | guarded now by |
|---|---|---|
| `test_a_break_costs_no_term_if_it_is_over_before_the_gate_by_any_replicas_clock` | A break near the gate ends the term, and an earlier one is free | Its free case was the fork N703. `test_a_replica_whose_clock_is_behind_...` ends the term for any break, and `test_a_break_costs_no_term_once_...` guards what is still free |
| `test_an_append_whose_connection_is_lost_is_not_sent_again` | No write reaches a restored log | The same test. It shuts the real socket, where it patched a method |
| `test_a_replica_counts_a_break_if_a_write_that_it_never_saw_is_undone` | A restore is seen, and nothing else is taken for one | The same test, with real timeouts, and an append that must fail |
