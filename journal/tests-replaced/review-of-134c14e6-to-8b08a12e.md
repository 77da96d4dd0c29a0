# Review of the tests that changed from 134c14e6 to 8b08a12e

A model that wrote none of them read every removed or changed line under `tests/`, and the changes to the judges and the injected faults.
It compared the names of tests at both commits, and ran what the table says that it ran.

## Put back

| test | what had been eased | now |
|---|---|---|
| [Pinned seeds](pinned-seeds.md) | 59 of 73 were deleted. Of the 35 that have no script, 34 were among them | Those 34 are back in `test_earlier_seeds.py`, and pass. The other 25 have a script, and stay out. Ten seeds have a script that was not seen to fail, as their rows say |
| `test_a_queue_that_moves_gets_no_copies` | A message took 0.5 ms to send, not 2 ms | It has 2 ms again, and passes with the same limit |
| `test_generators_that_stall_once_cause_no_shortage` and `test_a_directory_that_resets_links_in_mid_clearing_…` | No case struck while [seeds were being sent](lasting-seeds.md) | Each has its case `Seed` again, in which every host draws new seeds. The first now also asserts that its stall struck |

## Weaker, with a reason

| test | verdict |
|---|---|
| `test_between_gates_a_home_gets_few_beacons_and_says_little` | 26 beacons for 18, since they come twice as often near a gate. The other two limits are new or doubled, and a silent broker must be left in 8 s, not 11 |
| `test_each_comes_when_the_last_said_…` | It allows one more beacon, in the last 2.5 s of a rest. Counted the old way, one case of twelve has 4 for a limit of 3.3, because a beacon is due up to 3 s early |
| The campaign's `right_setpoints` | With no period, a second act on one record may also be cut to the next gate's bid. That is the documented rule, since the host may have read that bid. The control refuses the value on a first act, and refuses the gate after next |
| `test_a_server_is_quiet_only_if_no_one_home_can_be_over_a_limit`, which had no row | `test_a_server_is_listed_by_the_total_that_has_grown_too_much` pins the new rule as closely, but **the rule is weaker**. A broker with 5,000 connections carries 50,000 messages before its guard looks for a flooder, where one home's rate was enough. Lists had cost an eighth of a broker's CPU |
| `test_the_route_is_in_doubt_until_the_hosts_can_have_moved` | It pins a shorter doubt after a broker's return. No test shows that a real host has logged in by then |
| `test_a_swarm_in_cells_makes_its_own_keys_…` | Few of its homes are the product's own. It tests a benchmark, and has no fault |
| The campaign's ambush of a host at `Seed` | It is gone, since a steady interval has no such step. The two cases above cover that step in simulated time only |
| `test_laggards_are_no_crowd` | Its rule has left the product |
| The outside check's lane `upgrade_forged` | Its subject, a market of 2374d0c, can no longer upgrade in one step. D20 is stricter. The lanes themselves were not read |

## As strict

| test | why |
|---|---|
| `test_a_host_that_keeps_stalling_never_costs_its_whole_stall` | Its row was an expected failure at 134c14e6 too, and passed only from 675badf7 to eef8c489. Seeds 0 to 4 took 2.07 to 2.21 s at 134c14e6, and 2.05 to 2.06 s at 8b08a12e |
| `test_a_clock_that_jumps_before_the_first_record_…` and `test_a_host_that_withholds_its_evidence_does_not_…`, whose names had no row | They only played seeds 94000082, 94000249, 94200179 and 40314, which [have scripts](pinned-seeds.md#as-pins) |
| `test_the_missing_are_late_a_quarter_…` and `test_one_host_can_move_that_time_…`, likewise | Their successors in `test_broadcast.py` pin [the new rule](delivery.md) as closely |
| `test_its_proof_and_its_row_are_the_emulators_to_the_byte`, and the rig of `test_kinds_of_home.py` | They only moved |
| `test_route.py` | A home now waits until its subscription stands. The attack and the assertions are the same |
| `test_access.py`, `test_real_run.py`, `test_csv.py`, `test_search.py`, `test_operator.py`, `test_auditor.py`, `test_examination.py` | They follow new routes, fields and signatures. What they skip is new |
| The judge's rules for the low share and the ramp | They follow new rules of the product, and work those out for themselves |
| The other rows of this folder from those commits | They say what the diff shows |

## The 13 tests that had come back only as expected failures

Each was run at 8b08a12e or just after. `make lint` holds every reason to a row of `tests/known_issues.toml`.

| id | test | result, and the reason of its known issue |
|---|---|---|
| X5 | `test_hosts_that_stay_stalled_give_a_stale_record_within_90_seconds` | Known: "they look like hosts that are back at 180 s" |
| X8 | `test_a_host_with_a_generator_that_always_stalls_for_long_…` | Known: "a generator is waited for" |
| X9 | `test_a_host_that_keeps_stalling_costs_no_more_…` and `…is_back_when_it_recovers`, with a generator | Known: "a stall passes for a slow line" |
| X10 | `test_single_homes_are_cleared_to_a_tenth_of_a_milliwatt_each` | It passes at 10 and 100 kW. Known at the largest rating: "each proof rounds its bid up" |
| X11 | `test_400_000_single_homes_that_bid_alike_…` and `test_with_the_largest_ratings_too_…` | Known, for the same reason |
| X25 | `test_a_liar_is_named_although_the_leader_dies_…` | **It passes,** in all six cases |
| X28 | `test_stale_records_are_on_time_while_the_auditor_is_away` and `test_stale_records_come_within_31_s_…` | Known: "only the auditor's signature commits a record" |
| X29 | One case each in `test_lost_records.py` and `test_old_directory.py`. The id was matched by its place in [eased-audit.md](eased-audit.md) | Known: "copies of the log and the ledger that agree look whole" and "on the first day, empty disks look like a new market's" |
| X30 | Two tests of `test_revocations_on_a_new_cluster.py` | Known: "members know only what their file says" and "the authority did not make the shared key" |
| X31 | `test_a_host_that_boots_in_an_outage_holds_on_with_nobody_in_reach` | Known: "its disk reads as an old copy would" |
| X35 | `test_and_each_raises_the_alarm` | Known: "a ratio that differs may be a neighbour's lie" |
| X37 | `test_a_row_with_no_agent_costs_no_other_home_its_place` | Known: "with no check, nothing says whose the row is". The two tests of a cut [are gone](hosts-clocks-and-bid-files.md), since such a file is now refused. With `unchecked`, the known issue "A damaged or cut bid is cleared" has that case, with no test of its own |
| X38 | Three tests of `test_meter_values.py` | Known: "a step after a long silence is not counted", "a large step looks like a change of register" and "other load sends the same messages" |

## Tests that changed after 8b08a12e

The same model read these, and did not run them.

| test | verdict |
|---|---|
| `test_a_replica_goes_back_to_a_member_that_was_paused_or_restarted_…` | As strict for the new rule, together with its new control. The change notes other members' restarts before it trusts its own, on the store's thread, so no way was found to take up an old disk unnoticed. The control fakes an empty log, and no test puts a real old disk there |
| `test_homes_act_at_once_and_answer_later_and_date_their_acts` | As strict. It pins the new hold with the same tolerance, and the limit on the acts is unchanged |
| `test_a_slow_disk_does_not_wait_for_the_pass`, and `test_nor_for_a_slow_disk_whose_host_has_restarted_…` | Stricter. Their limits now hold in the first interval too |
