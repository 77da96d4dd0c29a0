# Tests in tests/findings that the prepared pass replaced

`lies/` and `timing/` are in tests/protocol. [The timing cases](../design/timing-cases.md) gives the reason for each row that is marked **weaker**.

| the old test | the promise that it guarded | what guards that now |
|---|---|---|
| `test_l1_*`: a liar of 5 GW, a smaller lie (130 kW was expected to fail), a host of two homes (likewise) | No claim beyond the rating counts | `lies/test_members.py`: `claims_more_than_its_rating`, at ±1.01 times and 5 GW, and `so_is_a_host_that_claims`. The forger has a control |
| `test_l1_*`: blaming an edge, falling silent, neighbours that help. All of `test_n590_*`. `a_member_for_each_draw` in tests/consensus (expected to fail) | Nor with an excuse, or with help | `lies/test_members.py`: `whose_row_is_not_what_it_proved`, `falling_silent`, `blaming_an_edge`, `other_end_is_dead`, `neighbours_that_collude` (2, 13 and 500), `agree_on_a_false_mask` |
| `test_l1_*`: what it sends to neighbours, a repair, what it hands in for a crashed neighbour | Nor in what it passes on | `lies/test_relays.py`, and `false_key_for_a_dead_neighbour` |
| `test_l1_*`: spoils only its own place, no older misdeed | It can't harm others | `lies/test_any_message.py`, and `no_misdeed_of_the_testbed` |
| `test_l1_*`: no cell is shown another's challenge | A prover can't know its challenge | Challenges are now hashes: tests/proof/test_late_choices.py |
| `test_l1_*`: a slow line, no fault, standard faults | No honest home is left out or blamed | `timing/test_slow_homes.py`. `no_honest_home_is_blamed`, `with_no_fault`, `standard_faults` in `lies/test_members.py` |
| `test_l1_*`: the six tests of crashes, copies and keys | A crash costs only that home. The cell never gets both its row and its edges | `timing/test_silent_homes.py`: `dies_before`, `dies_afterwards`, `never_both` |
| `test_b15_*` (a member's key was expected to fail), `test_n73_*` (likewise the alarm), the operator's tests in `test_n71_*` | Devices act on no forged total, and no host is blamed for one | `lies/test_operator.py`. A forgery with members' help is now refused, so no alarm is needed |
| `test_b15_*`: a device's own ratio shows totals that the auditor has passed | Devices don't vouch for those | `no_device_bears_out_a_forged_total`. **Weaker:** they say that they can't tell, where they raised the alarm. One member could raise that alarm falsely |
| `test_n110_*` (the reader was expected to fail), the hosts' tests in `test_n71_*` and `test_b15_*` | A member's false word costs no pass and nobody else's place, and it is named | `lies/test_members.py`, `lies/test_relays.py`. There is no reader: `damage_to_a_branch_as_it_is_sent`, and a generator's row travels alone |
| `test_n110_*`: restarts, lost messages, the console, damage | Also if a server fails meanwhile | `server_that_dies_while_a_liar_is_sought`, `timing/test_lost_messages.py`, `lies/test_faulty_memory.py`. A lone auditor that restarts just before the first opening has lost the proofs, which now costs a pass |
| `test_n110_*`: a refusal opens nothing, no receipts, senseless folds, an earlier release's totals | Nothing unproved is opened or countersigned | `lies/test_operator.py`: `not_even_opened`, `spoil_the_proof`. Earlier totals no longer decode |
| `test_n71_*`: a reader's false ratio, the hidden canary (both expected to fail) | One member can't keep devices from the price, or raise an alarm | `lies/test_relays.py`: `false_ratio`, `spoils_its_shares` |
| `test_n630_*`, and the three `test_n514_*` (one was expected to fail) | A concentrator's false total is not committed, and it is named, not a host | `lies/test_concentrators.py` |
| `test_h7_h8_*`: generators' rows (one was expected to fail) | A generator's line is the one that was summed | `lies/test_generators.py`. A false row now leaves that generator out, so the price is that of the others |
| `test_h7_h8_*`: withheld rounds, holding up neighbours, false restarts | They cost nobody a place | `lies/test_relays.py`, where the second is still expected to fail. `lies/test_false_restarts.py` |
| `test_h12_*`, both files | Faulty memory gives no wrong record, and mostly costs nothing | `lies/test_faulty_memory.py`, `lies/test_auditor.py` |
| `test_h12_*`: the two on the checksum's masks | The checksum shows no bid | There is no checksum. tests/proof and tests/privacy cover what is sent now |
| `test_s16_*` | Whatever one home sends, it costs a bounded time, no pass and nobody's place | `lies/test_any_message.py`, always beside a dead home and a liar. The bound is 5.5 s for the interval, and not a patience for each step. **Weaker:** in gossip, two cases of late shares are expected to fail on time alone |
| `test_s16_*`: honest gossip that outlasts a patience; a replayed announcement | Gossip converges. A false refusal costs one pass at most | `all_far_apart` in `timing/test_slow_homes.py`; `refuses_for_any_reason`, which allows none |
| `test_s2_s3_s5_*` | A home that hangs, spoils or has a thin uplink makes no interval stale or slow | `timing/test_silent_homes.py`, `slow_only_towards_its_neighbours`, `other_seeds_than_it_reports`. **Weaker:** 4.1 s for 3.6, and it is named `silent`. One of three expected failures now passes |
| `test_n172_*`, `test_n581_*`, `test_n582_*`, `test_n411_*` (three were expected to fail) | Far homes, thin lines and lagging hosts take part | `timing/test_slow_homes.py`, from their first interval. `never_gives_its_total` in `timing/test_silent_homes.py`. The auditor's long digests are gone |
| `test_s26_*` | Lossy links leave few out, and win a dead host no time | `timing/test_lossy_lines.py`. Its expected failure passes. **Weaker:** a lone stall of 3 s is expected to fail, and a dead host has 2 s for 1.5 |
| `test_n17_*` | A short stall costs no interval | `timing/test_crowds.py`, with 180 s added. **Weaker:** the stale record comes by the deadline, not in 90 s |
| `test_n115_*`, `test_n292_*`, `test_n430_*` | Homes without cover are few, and not the same each time | `timing/test_cover.py`, with no second pass. The old expected failure passes, and a narrower one is added |
| `test_s1_lost_messages.py` | A lost message costs no place | `timing/test_lost_messages.py`, with the new kinds |
| `test_n213_*`: farms of 3 and 4 homes among 600 | At most 0.5% sit out | The same tests, with 1 among 200 and among 195, since two homes on a host now cover each other |
| `test_w20_*`: the two on each agent's dither | Rounding shows no imbalance | `homes_that_each_round_their_own_bid_alike`. The others now have ratings of 100 kW, since rounding follows the rating. **Weaker:** 400,000 single homes may round by 40 W, not 0.5 W. A flat market whose margin is less is stale |
| `test_s1_key_rotation.py`: the two running markets never copied `broker.jwt` | Each step of a rotation leaves the market fresh | The same tests, which now copy it as the documented steps say, since a revocation ends the old token at once |
