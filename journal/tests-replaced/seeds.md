# Tests and checks that changed with [the mends of the pass](../design/waits-that-add-up.md)

| the old test | the promise that it guarded | what guards that now |
|---|---|---|
| The simulator's check on masks excused a home if no other made a row in its plan, and a total may hold one home | No message shows a lone home's sealed input | The same check. It also excuses a home if the cell had left out all the others before that message. `test_secrecy.py` has both sides, and the three planted bugs of masks are still caught |
| The simulator's slow disk took 1.5 s for each entry | A slow disk takes part | It takes 1.5 s for each sync that the real journal would make: see `test_a_run_takes_one_sync_and_outlasts_a_power_loss`. A host can still die between two entries |
| `test_but_not_one_whose_child_has_been_revoked_since_it_signed` patched the cell | No honest parent is named | `test_but_not_one_whose_childs_certificate_has_expired_or_been_revoked_since_it_signed`, which patches only the certificates |
| `test_gossip_that_a_far_home_has_held_up_is_tried_again_in_the_next_interval` | Gossip that has failed is tried again | `test_gossip_that_far_homes_have_held_up_…`, with six such homes. One no longer makes it fail: `test_gossip_converges_without_a_home_whose_shares_are_late` |
| After the cheat `repeats_a_member`, any opening of that pass was a finding | The auditor opens no member without its own proof | It is one if the set has an agent that was sent only in forged batches. `test_so_is_an_auditor_that_opens_a_member_with_anothers_proof` shows that it still strikes |
| `test_tiny_cells_under_heavy_faults_fail_in_no_other_way_…`, and the expected failure `test_and_they_clear_however_…`, which stopped at timing 18 | Tiny cells clear under heavy faults | `test_tiny_cells_clear_under_heavy_faults_…`, which allows no finding, on the ten timings that the two played. Timings 12 to 79 passed once, in 160 s |
| `test_a_home_whose_role_counts_no_edge_…` looked for the refusal `no_bids` | A home with no cover gives nothing | The same, with that refusal's own name, `lacks_cover` |

## Limits and workloads that were loosened with the prepared pass

[The review](review-of-the-pass.md) lists them.

| what | now | why |
|---|---|---|
| A home that never pays: 4.1 s for 3.6 | **3.6 s again,** also in `test_short_deadlines.py` | It took 3.65 s. The cell waited for one more round of echoes, though the host was answering |
| A dead large host: 2 s for 1.5 | 2 s stays, on the whole grid. `test_a_dead_host_is_waited_for_little_longer_…` adds the rule: at most 0.3 s more than a live host that loses a packet three times | That stall lasts 1.4 s, looks like a death, and must now be survived. The old pass met 1.5 s by leaving such a host out |
| Hosts that stay stalled: 240 s for 90 | Within 0.1 s of `commit_within_s`, which is 230 s. The test also shows that a stall 2 s shorter clears | To give up at 90 s would lose an interval that can be cleared, against promise 5. Devices hold either way |
| Campaigns with a period of 1 s: 4 generators for 60 | **60 again,** with prices from 20 to 160. Faults, times and assertions are the old ones | Each generator proves every price. On the whole grid, the four of the six cases that were tried passed too, but one took 295 s of CPU in 75 s. A machine of two cores can't give that |
| Privacy: 500 homes for 3,000, and 80 for 600 in gossip. None with 50% loss | **3,000 and 600 again,** on 12 and 8 hosts as before, and 50% loss with 150 hosts: `test_nor_on_large_hosts_or_in_a_storm` | The smaller samples stay too, since they have scripted crashes and a host for each home. At the full sizes they passed once, with 3,953 and 567 victims, in 207 s of CPU |
| `test_real_runs.py`: 100 homes for 800 | It stays | It has 104 hosts where it had 5, and masks are now drawn by host |
| A stalled host with a generator: 5.5 s for 3.2 | It stays: `A_GENERATORS_SILENCE` is 5 s | To leave a large generator out makes a shortage. The old pass met 3.2 s by doing so after a stall of 2 s |
