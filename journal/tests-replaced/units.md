# Unit tests that went with the old pass

Paths are under `tests/`. `lies/`, `timing/`, `device/`, `auditor/` and `coordinator/` are in `protocol/`.

| old test | the promise that it guarded | what guards it now |
|---|---|---|
| `consensus/test_certificate`: canaries, and the six that fail the certificate | A total with a wrong unit, seal, set or pass is not used | `proof/test_one_cell`, `auditor/test_proofs`, `lies/test_members`, `lies/test_operator` |
| the same: ratios, weights and gossip's bound | A ratio gives the total | `consensus/test_gossip`. The record's total no longer comes from gossip |
| `consensus/test_conservation`, `test_open_rounds` | No mass is lost, or lost unnoticed | `consensus/test_gossip`, `test_tally`, `lies/test_relays` |
| `consensus/test_cover`, `test_roll_call` | Those in a pass have cover, form one group, and use only agreed edges | `consensus/test_plan`. Host and cell now share one `Cover` |
| `consensus/test_masks` | Masks are uniform, independent and large, decay, and sum to zero | `consensus/test_masks`; under loss, `test_tally` |
| `consensus/test_proof` (the inspection) | A true bid passes and shows nothing, and one beyond its rating is caught | `proof/test_honest_bids`, `test_false_proofs`, `lies/test_members` |
| `consensus/test_receipts` | The operator can't forge a total, a liar is named, and no other column is shown | `proof/test_many_rows`, `consensus/test_examination`, `lies/test_operator` |
| `consensus/test_recovery`, `test_repair` | The total is exact whoever crashes or spoils an edge, and nobody is exposed | `consensus/test_tally`, `test_examination`, `timing/test_silent_homes` |
| `consensus/test_rows` | The C for rows agrees with Python, and stays in its arrays | That C is gone. `proof/test_curve`, `test_hostile_bytes` and `test_many_rows` hold today's |
| `consensus/test_seals` | Seals differ by key, pass, directory, agent and column. The auditor's sum is the hosts' | `consensus/test_members`, `auditor/test_rules`, `test_proofs`, `device/test_generator_rows` |
| `device/test_seals`: no key, or an old key | Such a host sends nothing | `device/test_refusals` |
| the same: every probe is sealed; what seals and edges are bound to; another ladder | Every column is sealed, and nothing counts in another pass | `consensus/test_members`, `test_masks`, `auditor/test_proofs`. A row without its seal fails the equation in every simulated pass |
| `device/test_refusals`, `test_roll_call` | One row a plan; the last cover is kept; generators are no cover; impossible roles, second tokens and replays are refused | `device/test_refusals` |
| the same: a roll call or roster of too few homes | No small set is opened | `auditor/test_rules::test_a_set_needs_enough_homes_and_generators_do_not_count`. **A host is no longer told a count, so only the auditor checks** |
| `device/test_evictions` | The cell never holds both a home's row and its keys | `timing/test_silent_homes`, `device/test_refusals::test_a_host_that_is_told_it_is_out_gives_no_row` |
| `device/test_early_frames` | A flood of early messages is bounded, and crowds out no neighbour | `device/test_refusals::test_a_flood_of_early_messages_crowds_out_no_neighbours_seed` |
| `auditor/test_rules::test_the_canary_is_not_counted…` | An uncounted request opens nothing and fixes no set | `auditor/test_proofs::test_asking_for_commitments_opens_nothing_and_fixes_no_set` |
| `auditor/test_auditor::test_it_does_not_finish_a_pass_that_its_leader_has_given_up` | Old work does not delay a new pass | Nothing: seals are added as proofs come, and no request now spans ticks |
| `coordinator/test_exchange` | Slow hosts, crowds and the leader's own pause cost nobody a place, and every wait ends | `protocol/test_debtors`, `timing/` |
| `protocol/test_wait`: sizes, patience, dropped hosts, second replies | The same | The same. `Wait` now only times copies of a record, and keeps those tests |
| `coordinator/test_neighbourhood` | Host and cell agree on the graph when hosts are away | `timing/test_cover::test_a_home_whose_neighbours_are_all_down_takes_part`. **A host now gets its whole cell's list of absent hosts** |
| `coordinator/test_sealed_totals`: wrapping, terms, keys, gossip's total | A total is exact; the terms unseal two prices; an opening under other keys is not used | Its test of the largest seals, `consensus/test_gossip`, `lies/test_auditor` |
| `market/test_crossing::test_a_flat_curve_balances_only_if_its_total_is_known_to_be_zero` | Rounding is never called an imbalance, and nothing larger balances | The two tests of a flat curve there. The bound is now the rounding itself, so such a curve clears at the expected price, and no longer at a limit |
