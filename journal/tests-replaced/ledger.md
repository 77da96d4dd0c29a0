| old test | the promise that it guarded | what guards that now |
|---|---|---|
| `console/test_signed_posts.py::test_an_old_override_moves_no_leader_that_has_restarted`, and the case `override` of `test_any_other_notice_counts_only_if…` | a forged or replayed override moves no leader | The order is no longer in the operator's store. `protocol/auditor/test_commit.py::test_an_override_stands_only_for_the_term_in_which_it_was_given` |
| the bytes of the version 6 record in `protocol/outer/golden.json` | nodes that are out can read this release | The same test, pinned again with `offers` and `steps`. No release has written version 6 |
| `findings/test_n451_n510_a_concentrators_word.py` | a concentrator can't say that agents have acted | Moved to `protocol/simulated/test_receipts.py`, without its mark |
