# Tests replaced when changes became pending until a second machine has them

All are in tests/authority/test_restored_register.py. [The design](../design/confirmed.md) has the reasons.

| old test | the promise that it guarded | what guards that now |
|---|---|---|
| `test_an_authority_on_a_new_machine_needs_a_nodes_answer_only_once` | A board that has moved its folder can pay | `test_a_board_that_reaches_no_node_pays_if_it_says_so_wherever_its_folder_has_moved`. Each `settle` now needs an answer or `--offline` |
| `test_a_change_that_no_node_took_is_missed_after_a_restore`, the case that was expected to fail | No confirmed kW is lost | `test_a_changed_kw_is_pending_until_a_node_has_it_and_then_outlives_the_disk`. Such a change is still lost with its disk, but is no longer confirmed |
| `test_a_backup_signs_no_more_versions_by_itself_than_nodes_can_tell_from_their_own`, with a plain copy | A copy can't outrun the nodes' memory of ancestors | The same test, but a node now answers once before the copy is made. **This is weaker:** an earlier copy has no limit, and the known issues say so |
| `test_a_join_outlives_the_loss_of_the_authority_and_its_only_auditor`, which was expected to fail | No home that has joined is lost | The test of that name in test_pending_join.py, on real processes. The home is back once its agent has joined again, and not as soon as `recover` ends |
| Tests that settle with no node, here and in other files | What is paid | The same tests, with `--offline` |

## Review

A model that wrote none of these changes compared the old tests with the new.

| row | verdict |
|---|---|
| A moved folder | As strict. It also checks the refusal |
| A change that no node took | As strict for a confirmed kW, and it now passes |
| A plain copy | Weaker, as the row says. The old case is back as the expected failure `early copy` |
| A join | Stricter in using real processes. The test itself restarts the agent, as a box or a supervisor would |
| `--offline` | As strict. The refusal of a backup is checked even with that option |
