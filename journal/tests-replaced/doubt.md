# Tests that the rule of doubt changes

[The rule](../design/doubt.md) waits 4 s for up to 0.5% of a cell's homes and 14 s for more, or a quarter of a short deadline. Many tests limited what a dead host may cost in a
fleet of 30, and so contradicted the tests of a home that stalls. Participation wins, so each such limit rose by the wait that now applies, once.

| tests | what changed | what still holds |
|---|---|---|
| Limits on time in `timing/test_faults_together`, `large_cells`, `lossy_lines`, `lost_messages`, `outages`, `overload`, `short_deadlines`, `silent_homes` and `slow_homes`, in `simulated/test_clearing` and `slow_hosts`, and in the simulator's `peace.py` | The limit has one wait more. Two in `large_cells` are tighter than that, so that they still tell waits that overlap from waits in turn | Who is left out, and that waits don't add up |
| `test_lost_messages`, four tests of `short_deadlines`, and the large home of `slow_homes` | A wait overlaps a patience, so the raised limit would hide a fault in that. Each now runs a second time with waits of 1.5 s | The old limit, in that second run |
| `lies/test_any_message.py` | It runs with waits of 1.5 s. `MOST_S` is 5.7 s, and was 5.5, since a late answer restarts a dead neighbour's silence | Everything else. A new test has a home dawdle under the default waits |
| `test_cells_that_had_their_totals_before_it_struck…`, now `test_a_crowd_is_waited_for_in_one_pass_only…` | *Weaker.* A cell that the outage reaches later has its own wait, since another cell's is no evidence about its homes | The first cell does not wait twice |
| The stalls in `test_a_host_that_spoils_a_total…` and its expected failure, `test_a_total_that_comes_just_as…`, `test_a_host_whose_reply_comes_too_late…`, and `attack/mishaps.py` | They last one wait longer, since the old ones no longer get a host left out | The same checks, on the same path. The old stall of 7.8 s is now a case of `…is_never_left_out` |
| `test_a_cell_that_never_gives_its_total…`, `test_nor_does_it_give_a_surplus…`, `test_a_cell_that_stays_cut_off_is_left_out`, `test_one_that_lets_a_members_false_proof_through…`, `test_nor_if_they_have_yet_to_reach…` | They pinned a fresh price without a cell of healthy homes | The record is stale: `test_one_that_never_gives_its_total…`, `test_a_cell_whose_hosts_answer_and_never_hear…`, and the last two tests themselves |
| `test_a_home_that_a_stall_has_left_out…`, `test_a_host_with_a_generator_that_always_stalls_has_its_grace_once…`, `test_a_new_leader_moves_the_cells…`, `test_and_if_the_next_gate_cuts…` | They pinned a healthy host being left out, or a stale record | Each now asks for more. The last has a new case that is still stale |
| `test_if_the_masks_of_an_absent_home_are_left_on…` | The cell now has time for a new plan, which needs no keys | The equation fails, as the log shows, and the price is the true one |
| `test_closing.py`: near misses, and hosts that an outage took | Those rules are gone | `test_hosts_that_keep_answering_late…`, `test_a_short_stall_wins…` and `test_one_host_that_keeps_coming_back…` in `test_doubt.py` |
| `test_a_cell_is_not_dropped_as_late…` | It patched three constants that are gone | The same check |
| `test_hosts_have_their_time_to_dial_a_broker_that_starts_long_after_the_leader` | It models hosts out of reach by killing them, so their hellos now hide that too | The same check |
| `test_it_gets_its_cell_back_once_it_is_mended…` | The simulator's route now says when it is cut, so a try that fails ends at once | The mended case shows the try. The other no longer does |
| `test_its_homes_follow_a_new_directory…` in `field/test_swarm.py` | Its period has one wait more. With 16 s, a home that died before its bid left no time before the second gate for the new directory, or to start again | The same checks |
| The simulator's count of hosts that work out the price | It also reads a host's memory. A slow disk saves the price 5 s later, which was after the judge had looked, once a record came late in its period | The same shares. The audit still reads only disks |
| The cheat `grows_a_set` | It waits for its victim from the last message that it withheld | It still strikes |

A second reader, who had not written the change, planted two bugs that the first version of these limits let through. The rows on waits of 1.5 s came from that.

## Put back

- The judge has no excuse for a short deadline, and the simulator's brokers fail for up to 1.5 deadlines.
- `FORGETS_STALLS`, `LOOKS_DEAD` and `LOOKS_STALLED` in `test_lossy_lines.py`, and `NO_WATCH` in `test_large_cells.py`, are gone. The last two rest on the raised limits.
  In a cell of 1,000 homes or more, one home's first stall of 3 s still leaves it out. That is a new expected failure in `test_doubt.py`.
- `test_a_last_call_that_is_lost…` also loses every last call. The cell then asks for the rows.
- The planted bug `no-grace` must show within 12 seeds again.
