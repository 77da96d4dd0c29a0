| old test | the promise that it guarded | what guards that now |
|---|---|---|
| `console/test_signed_posts.py::test_an_old_override_moves_no_leader_that_has_restarted`, and the case `override` of `test_any_other_notice_counts_only_if…` | a forged or replayed override moves no leader | The order is no longer in the operator's store. `protocol/auditor/test_commit.py::test_an_override_stands_only_for_the_term_in_which_it_was_given` |
| the bytes of the version 6 record in `protocol/outer/golden.json` | nodes that are out can read this release | The same test, pinned again with `offers` and `steps`. No release has written version 6 |
| `findings/test_n451_n510_a_concentrators_word.py` | a concentrator can't say that agents have acted | Moved to `protocol/simulated/test_receipts.py`, without its mark |

## A replica's own member

| old test | what it guarded | what guards it now |
|---|---|---|
| `test_a_replica_goes_back_to_a_member_that_was_paused_and_not_to_one_that_has_restarted` | Going back breaks no trace, and takes up no old disk unnoticed. It did so by never going back to a restarted member, which cost a trip between sites on every call | `test_a_replica_goes_back_to_a_member_that_was_paused_or_restarted_and_keeps_its_trace`, and `test_a_replica_stays_away_from_a_member_that_has_another_log` |
