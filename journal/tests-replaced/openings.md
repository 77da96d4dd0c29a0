# Tests that fewer requests to the auditor replace

[The design](../design/trips-to-the-auditor.md) changes which prices share a request, and when a cell asks for its seals.

| test | what it guarded | what guards that now |
|---|---|---|
| `test_both_ends_of_a_window_are_opened_at_once_only_if_it_will_hardly_miss` | The size of each request, also with an auditor that opens one column | `test_one_request_proves_a_window_and_aims_within_a_moved_one`, with the same three cases. It also pins how near the exact openings are |
| `test_they_name_a_dead_host_and_then_the_neighbour_whose_keys_came_last`, in its `all_rows_s < seals_s` | The stages are in order | The two may now be equal. `test_the_seals_are_asked_for_beside_the_keys` pins their gap for a quick auditor and a slow one |

A model that did not write the change has read both. The second is as strict, together with its new test.
The first is stricter on the blurred requests, but *weaker* in that it no longer pins the number of exact openings.
That number is now pinned again.
