# Tests changed with the fixes to the store's faults, lost totals and late receipts

| old test | promise | guarded now by |
|---|---|---|
| `test_a_liar_in_every_cell_costs_no_pass_and_no_honest_home_its_place` | Every liar is left out | The same test, which again asks that of four `false_sum` liars of four. The liar now takes the lie out of its row only once it is examined, so a late branch no longer makes it honest |
| `test_or_none` | Lost large packets cost no interval | The same test. Its first fault passes, and is no longer expected to fail |
| `test_a_deadline_too_short_for_that_costs_one_interval` | They cost no more than one | `…_at_most`. The same fault must now cost none. A new case, 5 s before the gate, has the old assertion |
| `test_a_host_that_dies_between_its_act_and_its_save_is_paid`, an expected failure | A home that acted is paid | `test_a_host_that_dies_before_its_save_is_paid_if_it_acted`. The host has a note and a file, as a real one has. Without the file it is still expected to fail |
| `test_an_earlier_releases_record_is_the_newest_only_until_a_signed_one_has_been_seen` | An earlier release's ledger is served | The same test, now with a leader that has checked the head. Serving it with none was the bug |
| `test_the_ledger_still_serves_after_a_client_has_deleted_a_record`, an expected failure | One deletion does not stop the ledger | The same test. It read the record just before the deleted one, which is checked by its successor and so could never pass. It now reads four earlier ones for those 60 s, and asks for the head and an append too |
| `test_a_new_leader_without_the_sealed_totals_sums_again_unless_they_were_opened` | Only one set is opened | The same test, with real proofs. With no home lost it asks for a fresh record, as its expected failure did |
