# Review of changed tests: the board's tools, the readers, ac8f3a9c and dca727b9

A model read these changes at 8926913b. It did not run the tests.

| test | change | verdict |
|---|---|---|
| `authority/test_accounts`, `authority/joining` | New cases, and an option for renewals | Stricter |
| `authority/test_enroll` | Reserves a lone broker's second port | As strict |
| `transport/test_enquiry` | Passes a new argument | As strict |
| `services/host/test_past_envelopes` | One more case | Stricter |
| `hello statement` in `protocol/outer/golden.json` (ac8f3a9c) | Back to the bytes of ead538d1 | As strict as the release. Its row in `forks.md`, "No release had that field", is false |
| `test_only_the_first_repeat_has_copies_…` (ac8f3a9c) and `test_a_record_that_is_lost_three_times_takes_no_longer_…` (c8f48e05) | Deleted, as the extra copies of a record were | **No successor, and no entry in the journal.** Both came with 72bafb78, so no test of ead538d1 is lost. c8f48e05's message does not mention the deletion |
| Tests that now use `output_of`, and `etcd/test_revoked_coordinators` (dca727b9) | They check the exit code, or more of the text | Stricter |
| `cli/test_joined_home` (dca727b9) | Adds a box that is away, and asks for "fresh" in place of no "STALE" | Stricter |
| `console/test_page`, `pages/*`, `services/page/*` (dca727b9) | Wait for what they read at once before. Clicks are tried again on three more errors | Same texts, counts and time limit. They no longer ask that a page's parts are drawn together, which nothing promises. One adds a late chart library |
