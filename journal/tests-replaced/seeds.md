# Tests and checks that changed with [the mends of the pass](../design/waits-that-add-up.md)

| the old test | the promise that it guarded | what guards that now |
|---|---|---|
| The simulator's check on masks excused a home if no other made a row in its plan, and a total may hold one home | No message shows a lone home's sealed input | The same check. It also excuses a home if the cell had left out all the others before that message. `test_secrecy.py` has both sides, and the three planted bugs of masks are still caught |
| The simulator's slow disk took 1.5 s for each entry | A slow disk takes part | It takes 1.5 s for each sync that the real journal would make: see `test_a_run_takes_one_sync_and_outlasts_a_power_loss`. A host can still die between two entries |
| `test_but_not_one_whose_child_has_been_revoked_since_it_signed` patched the cell | No honest parent is named | `test_but_not_one_whose_childs_certificate_has_expired_or_been_revoked_since_it_signed`, which patches only the certificates |
| `test_gossip_that_a_far_home_has_held_up_is_tried_again_in_the_next_interval` | Gossip that has failed is tried again | `test_gossip_that_far_homes_have_held_up_…`, with six such homes. One no longer makes it fail: `test_gossip_converges_without_a_home_whose_shares_are_late` |
| After the cheat `repeats_a_member`, any opening of that pass was a finding | The auditor opens no member without its own proof | It is one if the set has an agent that was sent only in forged batches. `test_so_is_an_auditor_that_opens_a_member_with_anothers_proof` shows that it still strikes |
