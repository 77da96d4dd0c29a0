# Tests that were replaced

A test may be replaced only by one as strict. This is a review of every test that was changed or removed between 567e67d and c96a34d, by someone who wrote none of those changes.
77 names are gone. Changes of an import, a signature or a word, and those that only add cases, are not listed. Paths are under `tests/`.

## Eased, and the old limit fails

Each old limit is back, in a test that is expected to fail. The eased one stays beside it, so that things get no worse.

| old test | successor | verdict |
|---|---|---|
| `test_clearing`: a stalled host is waited for once; suspicion does not lapse | 3.2 s for 0.5 s, and a period of 4 s for 2.5 s | [N45](../bugs/N45-stall-costs-every-interval.md) |
| `test_s2_s3_s5`: a home that never answers, or whose bid read hangs | 1.6 or 3.6 s for 1 s | N45 |
| `test_search`: few and short passes; an imbalance takes one pass | 220 probes for 64, and two passes | [N46](../bugs/N46-longer-ladders.md) |
| `test_clearing`: no huge ladder on a flat curve | 900 probes for 700 | N46. The other market is back at 700, and passes |
| `simulated/test_auditor`: a new leader without the sealed totals, and no home lost | stale for fresh | [N47](../bugs/N47-sealed-totals-lost.md) |
| `test_rules`: 24 openings; a later set gains no home; an earlier pass gets nothing new. Likewise `test_openings` | 24 openings again, and sets that only shrink | restored by [N37](../bugs/N37-auditor-allows-more-than-promised.md) |

## Eased or dropped, and restored

These pass.

| old test | what had happened | now |
|---|---|---|
| the simulator's excuse for `too_little_cover` | it asked the product's own roll call | `check/cover.py` counts for itself. The two agreed on 6,000 random outages, and only the new one catches a roll call that asks for 13 edges |
| `test_cover`: leader and devices agree | generators' own verdicts, and all edges of one with no route, were exempt | every agent is compared, and islands are worked out apart. Generators do need no cover, since they hand in their own rows |
| `test_refusals`: a second roll call | dropped | it is ignored, and changes no masked input |
| `test_search` | three fleet sizes dropped, and one limit for the rest | all sizes, each with its own limit |
| `test_s2_s3_s5`: a thin uplink | 1.6 s | 1 s. That it is not named is S16 |
| `test_neighbourhood` | any number of announcements, and no `Hurry` at all, would pass | both are counted |
| `test_tables` | a cell's phases were not checked | they are |
| `test_access` | `/openadr3/auth/server` needs no token, since a client asks it where to get one | it gives only that address |

## As strict

| old test | successor | why |
|---|---|---|
| `--min-share 0.5` in `test_f8` (twice), `test_ledger_verifies_from_its_page` and `test_growth`; `min_share=0.5` in `test_p1_to_p8` | | 0.5 was the default at 567e67d, and a thinner set helps an attacker. The first three lose one host of three. With four hosts they passed once at 0.75 too |
| benches, in `test_rules`, `auditor/test_auditor`, `test_warnings`, `test_allowance`, `test_thin_sets`, `test_trial`, `test_active`, `test_members`, `simulated/test_auditor`; the games `draft 1` to `3` | `test_one_pass_is_opened_exactly`, `test_unsealing`, the games `second exact pass` and `blurred ...`, `test_p9_p11_p13` | no two exact totals differ by a home, and nobody is benched |
| `test_rules`: the record's set and prices; `auditor/test_auditor`: a directory in mid-interval | cases of the same files' new tests | the same refusals, and more |
| `test_search`: the last set is not spent on a changed fleet | `test_unsealing` | the price is found wherever it moves between passes |
| `test_evictions`, `test_recovery`, `test_refusals`: a stalled or evicted home's masked input is withheld | `test_evictions`, `test_trial`'s storm, games P1, P3 and P7 | the operator alone still reads nothing. With the auditor it could before too (B9) |
| `test_recovery`: a silent reader stays in | it is evicted | the total is exact, and only homes that stay up are promised a place |
| `test_masks`, both `test_roll_call`: three messages an edge, and routes | the same files, for one message an edge | the message can no longer say what was refused |
| `test_proposals` | `test_generator_rows` | a generator's row comes with its report, and nothing can be proposed |
| `test_long_pass` | `test_exchange`, `test_wait` | a heavy pass loses no healthy host. A dead one is waited for longer, as in N45 |
| `coordinator/test_lost_records` | `simulated/test_lost_records` | stricter: an old key needs half of the agents, not two hosts |
| `test_s2_s3_s5`: a spoiled canary; `test_misdeeds`; a generator that dies; gossip that gives way | the same | stricter: one pass, and fewer left out |
| `test_s6_bad_bids`, `test_file_gateway`, `test_w3`, `test_wiped_host`, `test_active`'s backup | the same | the old ones asserted W15, W16 and H11 |
| `test_own_price` | it plays one more interval | agreement is told with the next record, and an alarm still at once |
| `test_real_runs` | 800 homes and 5 intervals, for 500 and 2 | the old load gives 7,803 first messages, and the test needs 10,000 |
| `test_closed_loop`, `test_blackout` | more intervals; more homes in less time | harder. The first also passed with its old 24 |
| `test_runbook` | it waits until a host has the record before the wipe | otherwise the wipe may take the only copy |
| `test_links`, `test_broker_links` | they ask for 64 MB frames | that was the default, and S9 lowered it |
| notes of faults in `test_clearing`, `test_w1_w2` and others | | the judge now wants a cause for a stale interval (W11) |
| `conftest` | Hypothesis's `ci` profile everywhere | it already applied wherever `CI` was set |

## Two excuses that this review widened

Simulator seeds 7001674 and 7001871 showed the judge to be wrong: see [the simulator](../design/simulator.md#two-excuses-of-the-wrong-length).

## Changes since c96a34d

A second review, again by someone who wrote none of them. It read every line that was removed from `tests/`, the testbed's judges and `tools/outside-check/check.py`. The verdicts are from reading, unless a row says otherwise.

| test or judge | change | verdict |
|---|---|---|
| `test_active`: the random cheat | a replica that it restarted had lost its note, and so allowed nothing new in that interval | **eased by accident, and restored.** In one of its cases that replica doubted its log 17 times. It now goes on serving, and still no home is read |
| `test_crashes`: a crash at every step | split in three | the assertion is as it was. A lone auditor's power loss used to pass, and is now expected to fail: [N70](../bugs/N70-lone-auditors-power-cut.md). The third test holds each of those steps to `auditor_refused`, so the mark hides no other failure |
| `test_thin_passes`: seed 201873 | it fails since the protocol changed | [N20](../bugs/N20-small-cells-run-out-of-passes.md). The old case is back, and expected to fail. Three timings of it may have that one finding, and no other. Any change of the protocol's timing can make the old case pass, and its mark must then go |
| the tests of N21 to N23, N84, N87 to N90 and T5 | | they only add cases |
| `chaos/device_rules.py` | a late hold may be cut to a later gate's limits | as strict as promise 4. Ten seconds after that gate it must be, unless the host was hit or a clock is wrong, which is stricter than before |
| `Excuses.may_have_stayed_up`, `Nemesis._excuse` | wider than before | as strict as promise 5. The first excuses only `too_little_cover`, by homes whose fault was over at the gate. The second adds only gates at which the host was down |
| `test_receipts` | a new argument | stricter: each flipped bit is tried with true and with false top halves |
| `test_b15`, and the dropped marks of H11, H12, W12, W13, W15, F2, F3, S10 and N8 | | as strict or stricter |
| `test_openings`, `test_rules`, `test_search` | 13 blurred openings, and 24 in all | stricter |
| `test_clearing`, `test_misdeeds`: too few homes | the refusal takes a host that is 8 s slow, for 2 s | as strict. The 2 s host must now take part |
| `test_crashes`: a deposed leader; `test_s10`: a record from the future | the old cases are reached another way | as strict |
| `conftest` | `RUNTIME_DIRECTORY` is a temporary folder | it only moves the notes. But a real node that a test kills or wipes keeps its note, so only the tests of N14, W16 and H11, and the outside check, show a boot. `chaos` cuts no power, so it can't show N70 |
| outside check, D5 | a late hold may be cut to a later gate's limits | the promise allows that. **It still accepts one that is not cut,** as it did before, so it would not notice W12 coming back. `test_w12_h1_known_limits` would |
| outside check, B7 | the sum of a record's `homes_kw` and generators counts as committed | as strict: anyone can add those up |
| outside check, D29 | a generator's ramp is judged from the earlier gate for 1.5 s more | acceptable: a command takes time to arrive. The range is checked as before |
| outside check, `shortage` | solar and batteries give nothing in the short intervals | stricter: all three must say `shortage`, for any seed |
| outside check, D25 and D32 | a later `.jsonl` need only name its version; a retained reading is judged at the next gate | new checks, and as strict as those promises |
| outside check, D28 in `bad_broker` | it searches only what the first coordinator and one host send | a new check, and a sample |
| outside check, reads of etcd | a member whose disk was made to rot is not read | only in the new lane `rot` |
| the judge's `limits_kw`, for N89 | it took any bid's own limits for holding | **eased for every device, and restored for all but generators.** Four forged runs that the old judge caught then passed, and are caught again: [N91](../bugs/N91-limits-for-holding.md). A generator may still narrow its limits within its offer, and the judge does not ask whether a shortage called for that |
| the sentence on narrower limits in `docs/promises.md` | | **a weaker promise 4 and D5,** for generators after two shortages or surpluses. The README lists it, as N91 |
| `costs_one_surplus_and_no_swing` | `met_at_once` | stricter: no surplus, and every output is checked |
| `price_that_ends_a_shortage`, `takes_that_for_utc` | their marks are dropped | stricter: the first gains the audit, and the second accepts no fault and checks the lapse. Its three cases were seen to fail without the fix |
| for N37: `test_sets_may_shrink_and_grow_from_pass_to_pass`, `test_one_pass_is_opened_exactly`, `test_a_new_directory_brings_no_second_exact_pass` | they asked that a set which grew, or a pass after the exact one, be opened. They now ask that it be refused | stricter. An independent review agrees |
| for N37: the two tests of P11 in `test_p9_p11_p13_a_chosen_home`, the sample logs in `test_openings`, and the games `blurred difference`, `new directory` and `after the record` | the larger set, or the blurred pass, comes first, since the other order is now refused. Counts and limits are the same. `unrecorded` counts blurred sets too | as strict. An independent review agrees |
| for N37: `test_a_cell_that_is_cut_off_for_one_pass_invites_its_hosts_to_the_next` | it was changed to expect the cell to be left out | **eased, and restored** by an independent review. The cell takes part again. Both old assertions are in a test that is expected to fail, since it takes three passes for two: [N181](../bugs/N181-cell-cut-off-for-a-pass.md). A second review agrees: that test has the old workload and assertions. The one that keeps the old name allows three passes, so the old limit of two is still not met |
| `an_empty_log_ends_that`, for N22 | the thief's claim is now the newest when the records are lost | as strict: its old story no longer waits, and is `many_records_are_lost`, which must now heal unaided |
| the tests of F3 and H2 that gave `init` or `chain` a shared key | those of F3 put the key in the configs, and those of H2 lift the refusal, as an earlier release | as strict: no assertion changed |
| `wakes_up_deposed`, for F3 | a leader that is paused as it asks the auditor no longer tries to append, since hosts refuse it | stricter: that case expects no try, and a new one, paused as it asks the hosts, expects the one try that is fenced |
| `five_homes.txt`, and the kinds of message in the tests of S16 | they gain `AskGrant` and `Grant` | stricter: a home now also dawdles and lies in its `Grant` |
| `test_a_price_off_the_grid`, for N123 | 2999.999999 in place of the cap, 3000 | the cap is now on the grid, and this is as near to it |
| `test_b15`: `bad_receipts_do_not_stop_the_market[none]` | every device must now agree, where none could tell | stricter. An independent review agrees |
| `test_n73`: the altered leader | it also shows the auditor the totals that its rows give | as strict. Without that the auditor now catches it, and the hidden canary would go untested. An independent review agrees |
| the judge's `limits_kw`, for N91 | a generator's narrower limit counts only against the record's own shortage or surplus | stricter |
| `test_rules`: `one_record_is_countersigned` | its record, which has no receipts, must come back marked | as strict: every field is still compared. An independent review agrees |
| `test_s16`: `lies_in_any_field[RepairReply-tree]` | five false receipts were excused their alarm | **eased, and restored** by an independent review, as a case that is expected to fail: [N110](../bugs/N110-a-false-receipt-in-a-repair.md). A test beside it holds the harm to that alarm. A second review agrees: the lies and the assertion are the old ones, and the case still fails |
| `test_h12_faulty_memory`: `before_they_are_frozen` | its mark is dropped, and the record must be fresh | stricter. A new test that is expected to fail has what is left |
| for N134: `test_choices_that_no_longer_fit_or_are_damaged_do_not_stop_the_home` | it asked that a home with damaged choices offer its whole battery, though its owner had chosen a reserve. It now asks for a pause first, and the same offer once that is ended | stricter, as an independent review agreed |
| `test_frames_of_any_size`, and the relay in `test_keeping_disks`, for T6 | larger hosts; it waits for its port | only the set-up changed. An independent review agreed: the frames, limits, rate and assertions are as before, and a guard allows 16 MB and 1 MB an agent |
| `test_adapters`: `follows_profiles_that_end_by_themselves`, for [N151](../bugs/N151-meter-values.md) | the register rises by 25 kWh in two steps, where it took one | as strict. To believe one step of over `energy_kwh` in no time was the bug. An independent review agreed, and the first step is now checked too |
| for N160 to N165, and N190 to N195 | tests were only added | none was eased. Each fix has one that was seen to fail without it |
| for N230 to N232, N280 and N281 | tests and cases were only added | none was eased. The test of N230 now takes its body as a parameter, and its old case is as it was |
| the simulator's excuses, for [N250](../bugs/N250-a-start-by-a-wrong-clock.md) | a host that started by a wrong clock is excused at the first gate after it is set, if that is within 10 s and no coordinator is running | looser in that one case, in which the host can't know which clock is right. An independent review, by reading, found it no wider: one host, one gate, and only after a restart by that clock |
| outside check, `forged` | a host's alarm is known by either of its two wordings | as strict: every host must still raise it. An independent review agreed: both wordings are logged only where the alarm is raised |
| the judge's rule for holding, for N170 | a device may no longer go back to its last fresh setpoint after a cut. In an interval in which it acted on no row, it may or may not have been cut | stricter for a device that acts. Looser after an interval with no row, within that interval's cut. An independent review agreed that the cut itself must be allowed. It found that any power between the cut and the old setpoint passed too. That now takes two such cuts; after one, only the two ends pass |
| for N140 to N143, N170 to N173, and N240 to N242 | other tests were only added | none was eased |

## A review of the changes for F3, W22, N22 and H2, and of the outside check's run of seed 60601

By someone who wrote none of them, but for the last row.

| test | verdict |
|---|---|
| `an_empty_log_ends_that`, the shared keys in the tests of F3 and H2, `wakes_up_deposed`, `five_homes.txt`, the kinds of message for S16 | as strict or stricter, as their rows above say. No limit, timing or seed changed |
| outside check, `limits` | as strict as the promise: a reserve counts from the next bid, and the old time could come before that |
| outside check, `price_disputed`, `steady_from`, the first gate's phase | no old lane is affected: the first two need a key that only new lanes set, and the last a period over 60 s |
| outside check, `control` | its altered leader passes one more argument, and does the same misdeed |
| for N200: `homes_that_have_just_been_enrolled` | stricter: it asked that retired homes be omitted from `not_acted`, and now that they be named. An independent review agrees: the comparison is still exact, no timing or workload changed, and both cases with retired homes fail without the fix |
| for N38: the stand-in fleet in `test_n38_late_hold` | it gains `active`, which the fix of N122 reads | as strict: the steps and the assertion are as before |

## A review of the changes for N210 to N214

By someone who wrote none of them. Tests were only added, and none was eased. With the fixes undone, all 15 cases for N210 to N213 that should fail did.

## A review of N250's excuse, the lane `forged`, and the judge's rule for holding

By someone who wrote none of them. Two were tightened, each with a case that failed before.

| test | verdict |
|---|---|
| the simulator's excuse for N250 | **wider than needed, and tightened.** It also excused a host whose leader had confirmed the new clock, and died just before the gate. Such a host took part in all 24 runs that were tried. Now no coordinator may run from a second after the clock is set until the gate. With no leader, the host did miss the gate, for each of the four jumps |
| outside check, `forged` | as strict. Both wordings come from the one line that raises the alarm, and every host must log it |
| the judge's rule for holding, after a cut that may not have been made | stricter than before, but it had no test, and **was tightened again.** The same cut, missed twice, let any power between the ends pass. That now takes two different cuts, after which the judge still does not list the single values |

## For N133 and N221

By the developer who made the fixes. The verdicts below are by someone who wrote none of them.

| test | change | why |
|---|---|---|
| `test_only_a_setpoint_that_has_to_be_cut_is_stale` | The battery is now the one that is cut, at its reserve, and the car stays fresh. It was the other way round | It asked for the very cut that `same_setpoint_or_none` forbids. That test now passes. A new one, with a battery, is expected to fail for what is left of N133 |
| `test_a_generator_that_is_out_keeps_its_zero_in_a_later_interval` | It calls `resume_saved` with expired rows. Its checks are the same | `keep_switched_off`, which marked them expired, is gone |

| test | verdict |
|---|---|
| `has_to_be_cut` | as strict. One device is still cut and stale, the other exact and fresh, and the status is checked before and after. The old case and `same_setpoint_or_none` could not both pass. A car's cut is still tested for a hold |
| `keeps_its_zero_in_a_later_interval` | its checks are the same, but the test now marks the rows expired itself. That part of the product is covered by `test_n221_after_a_boot_*`, so together they are as strict |
| `one_street.py`, `store_of`, and five marks of expected failure that were dropped | no limit, timing, workload or seed changed. Those five tests fail without the fixes |
## Changes for N22, N190 and N242

Made by the author of the fixes. An independent tester found all four as strict as before, with no limit, timing, workload or seed eased.
The first three fail if the fix is taken out. The fourth keeps its assertions, and its old case is now `before_an_honest_leader`, which asks for more.

| test | change |
|---|---|
| `a_renewal_beside_the_backups_certificate` | It asked that the serial number be listed. It now asks that nodes refuse the certificate, for four roles and both kinds of renewal. The old assertion lives on in `so_is_its_token`, which is expected to fail |
| `n242_a_thiefs_last_record` | The simulated revocation now also dates the directory, as a real one does |
| `lost_just_after_the_thiefs_claim` | The thief's claim goes through the auditor's rule, and is no longer put straight into its log |
| `an_empty_log_ends_that` | The key ends one interval later, since the leader no longer waits in the old case |
## A review of the steady clock (T7)

By someone who did not write it. No assertion, limit, timing or seed changed, and nothing needed mending.

| question | verdict |
|---|---|
| Does it defeat a clock fault that a test makes? | No. The chaos nodes add their jump on top of it, tests that replace `time.time` replace it too, and libfaketime's processes are exempt. No test runs the outside check. A new test that moves a clock in another way, such as by `FAKETIME` alone, must unset `HUSHGRID_TESTS_WALL_MINUS_MONOTONIC` |
| Does it hide anything on a machine that is never suspended? | No. It gives the real wall clock unless that is a second from the steady one. NTP's slewing moves both alike, and a pause between the two readings gives the later, true time |
| Is every test as strict? | Yes. It does keep a real suspension from the product, which had bugs there. They now have tests of their own: [N340](../bugs/N340-a-suspended-machine.md) |

## Changes for N340 to N343

| test | change |
|---|---|
| `test_one_clock_alone_writes_no_record`, with clocks a year ahead | A jump now ends the leader's term, so it says that it waits for the auditor and the hosts. The steps and the other assertions are as before. A new case, with the jump before the others go, keeps the old message for a clock that is a year ahead |
| stand-ins in `test_ratings`, `test_sizes`, `test_w3_damaged_journal`, `test_n38_late_hold`, and the tests of N130, W12 and W13 | They gain `wall` or `latest_own`, or pass `NO_DEADLINE` for infinity. Nothing else changed |
| the seed 8180079, for N250 | It passes now, so it has lost its mark as expected to fail. That is not because N250 was mended: jumps of the clock take the story another way |

Reviewed by someone who did not write them: no limit, timing or seed was eased, and the stand-ins assert what they did. If one clock is let tell the time, the first two cases of `one_clock_alone` fail, on the message.
The third does not, since its new term waits for witnesses anyway. So the added case is needed, and with it the test is as strict as before.
## Verdicts on the changes for N220, N222 and N151

By someone who wrote none of them. The changes are in the next section.

| test | verdict |
|---|---|
| `the body's alone` | as strict where there is a `meterStart`: the same readings, and the same 19 kWh. **Weaker where there is none:** only "never less" is asked, and such a car now gets more. The old case and N222's could not both pass, and N222 records that cost |
| `takes_longer_to_rise` | sound. The old check and `never_rises` could not both pass. The new one fails without the fix, and asks for the inverter's own limit. The bid of 0 kW is no longer called wrong |
| `needed_kwh`, `whole_stations_register`, `a_step_from_the_sessions_register` | stricter: more cases, and two marks of expected failure gone. No limit, timing or seed was eased |

## Changes for N214, N220, N222 and N250

By their author. They still need somebody else's review.

| test | change |
|---|---|
| `test_meter_values`: `the body's alone` | It had no `meterStart`, and so differed from N222's failing test only in its size. Its successor gives one, and asks for the same 19 kWh. With none, that register now counts for nothing |
| `test_n220_n221`: `takes_longer_to_rise`, which was expected to fail | It asked for a bid of 5 kW from readings for which `never_rises` asks for 0 kW. It now asks that the inverter is held at 0 kW at a price of -200, which was the harm |
| `test_n213`: `take_part_in_one_interval_of_three`, which was expected to fail | The cells now come from the authority's rule, and not from the test. It asks for all three intervals, every generator, and no finding |
| the simulator's excuse for N250 | **wider.** It also holds while the ledger is away and no coordinator leads, and for every gate until there may be a leader. It is also given to a host that heard a leader between its start and the setting of its clock, which does not need it |
| `test_file_gateway`: `test_setpoints_are_written_out` | It also expects the new `switched_off` column ([N381](../bugs/N381-equipment-says-who-is-out.md)) |

## A review of the changes for N214, N250 and the outside check

By someone who did not write them. The tests for N143, N214, N251, N252 and N370 were each seen to fail with the fix taken out.

| change | verdict |
|---|---|
| `take_part_in_one_interval_of_three` | Sound. The fix is the authority's rule, so the cells must come from it. The fault and the timetable are the same, and it asks for more. The two tests beside it keep the farm in cell 0 |
| the simulator's wider excuse for N250 | **Undone.** It excused a healthy host's absence from a fresh interval. Its test now asks that the host takes part, and is expected to fail |
| the outside check reads a home's saved bid | No rule is weaker, by reading. The bid was the home's own word before too. The saved one counts only if it dates from between the gate and the fault, and has that gate's base load. Otherwise the status counts, as before |

## Changes for N360 to N366

Reviewed by an independent tester. Only one existing test was changed.

| test | verdict |
|---|---|
| H2's `test_no_member_lets_a_revoked_coordinator_write_by_an_old_connection_or_after_a_restart`, which now also deletes the wiped member's second list | No limit, timing or workload was eased, and it still fails if members don't tell each other. But it passes if they never read the list in `data_dir`, since the second list stands in. N360's `cant_write_beside_its_certificates` now checks that, and fails without it. Together they are as strict |

## Changes for N222, N422 and N423

By their author. [The verdicts](#verdicts-on-the-changes-for-n222-n412-n422-n423-and-n441) are below.

| test | change |
|---|---|
| `the body's alone`, with no `meterStart` | It is back, with the same readings and the same 19 kWh, as `though_nothing_says_where_it_began`. It is expected to fail, as what is left of [N222](../bugs/N222-a-stations-own-meter.md) |
| N422's `through_sunset`, which is expected to fail | Its stand-in now says that it gives no state. It asks the same, and still fails |
| N423's `does_not_hold_up_the_adapters`, which was expected to fail | It gave a tick one second by the clock, which a busy machine can miss. Now three bids and ticks must return while the model still hangs, and the waits that they ask for must add up to one second at most |
| `SimulatedInverter` | It gives its state: running, or sleeping when it has no sun |
## A review of the inspection's changes (L1)

By an independent tester.

| test | verdict |
|---|---|
| `test_an_altered_home_moves_the_price_no_further_than_its_rating_allows` | Only its mark as expected to fail has gone. It fails without the inspection |
| `_some`, in the testbed's faults | As strict. It keeps each key with its row, and drops or repeats the same rows as before |
| the transcript's decoder | Stricter: attacks get every masked input whose key reached the operator, however late. It leaves out the edges that a prover shows one by one in a repair (`given_up`), so it may count too few exposures there |
| the campaign's moments, changed by that tester | An inspection's messages no longer count as a `Commit`. No story without ratings has them, so none changes |
## Changes for N381, N400 to N403 and N450 to N453

Reviewed by an independent tester. Each fix has a test that fails without it.

| test | verdict |
|---|---|
| `test_setpoints_are_written_out` | As strict. It still compares every cell, and has one more column |
| `test_equipment_outranks_an_old_journal_on_who_is_out` | As strict. It has three more cases, and the others are unchanged |

## Verdicts on the changes for N222, N412, N422, N423 and N441

Commits d3a1bdc, 3c55eea and 4f7b28d, read by an independent tester. No seed changed. One limit was eased, and one case asks a little less.

| test | verdict |
|---|---|
| N423's `does_not_hold_up_the_adapters` | **Eased in its timing.** A tick that began during the hang had 1 s by the clock. Now no tick begins until the bid has returned, and each call has 60 s. Only the waits on the model's thread must add up to 1 s, so any other wait under the lock would pass. The fix keeps the lock for that whole second, so it misses the old limit: the old test failed in three runs of three, on an idle machine. It has since been put back beside the new one, and is expected to fail. Stricter in the rest: three gates, one call of the model, and the home's other device |
| N422's `through_sunset` | As strict, with the same readings and assertion, and still expected to fail. Without the new line its stand-in would seem to sleep, and it would pass for no reason |
| `SimulatedInverter` | As strict wherever there is sun. N220's `never_rises` has none, so its inverter now sleeps. It still checks that the earlier bid lapses, but would no longer notice a limit that is wrongly thought to bind there |
| N222's `though_nothing_says_where_it_began` | Only added. It has the readings and the 19 kWh of `the body's alone`, and a second case |
| N441's `set_to_and_fro` | Stricter. The mark of expected failure has gone, and it has a jump of -30 s too. Its body is unchanged. The new mark, for N445, is on a new test |
| N412's `lags_by_four_seconds` | As strict. Only the mark has gone: the lag, the ratings and the outcomes are the same |
| `played`, in that file | As strict. The deadline is now a parameter, and every old test keeps its 240 s and its seed |

## `never_rises`, as strict as it first was

It now also has an inverter that does not say that it sleeps, which is the case that it had before N422's fix.

## Changes for N360, N366, N392 and N522

Reviewed by an independent tester. No limit, timing or seed changed.

| test | change | verdict |
|---|---|---|
| N360's `older_file` | Only the reason for its expected failure | As strict |
| N366's `put_back_whole`, which was expected to fail | It made its order while the ledger lacked three closed intervals. Such an order must wait for them, so the test was wrong. The ledger now first catches up. It also tries two records as well as three, and asks for the alarm | Stricter, and it fails without the fix. Another test has the old start, and asks that the order waits |
| N392's `names_the_interval` and `n440` | They look for the refusal's new words | As strict: the exit codes and the keys' ends are the same |
| N392's `no_auditor_answers`, which was expected to fail | It asked for a refusal | Put back as it was, with N570 |
| `Enrolled.enroll`, the outside check's `authority`, and three tests in `cli/test_enroll.py` | They gave `--trust-clock` | Eased, and that hid N570. Put back as they were |
| N22's `a_true_override_outlasts` | It has two more cases, for N522 | As strict: its own case is unchanged |

N570 then changed tests that had only just been added. Those of a refusal by a silent auditor now have one that disagrees, with the same commands and checks. So does `not_asked_about`, or it could not fail.
N520's `keys_end_back` asked for a refusal, and now asks that the end stays although the slow `recover` goes through. Another independent tester has reviewed these: they are as strict, and no limit, timing or seed changed.
`keys_end_back` is stricter, and has a second case. `no_auditor_answers` has its first assertion again, and its expected failure is in the README. The rigs and `cli/test_enroll.py` give no `--trust-clock`.
N550 and N551 changed no older test.

## A change for N581

L1's `on_a_slow_line_is_left_out_no_more_often` asked that a home which lags by 1.4 or 1.8 s be left out exactly once. It now asks that it never is. The lags are the same.

An independent tester checked it. It is stricter, and both cases fail without the fix. The same tester checked the stand-in fleet of `test_n38_late_hold`, which has gained `agent_numbers`. It is as strict: both cases still fail without N38's fix.

## A change for N565

`at_a_price_that_it_would_take` had a case with a price of -5 and a fee of 10, and asked that panels have no limit. That is the bug: they would export at a price below their `curtail_below_price`.
Its successor, `only_the_fee_makes_up_for`, has the same price and fee, and asks for exactly the room that the house uses.

## A review of the changes for N412, N423, N565 and `never_rises`

Commits 75b215d, 9e7f43c, bd21f8c and 8f6254b, read by an independent tester. No limit, timing, workload or seed changed.

| test | verdict |
|---|---|
| N412's `under_a_short_deadline` | Only added. It fails for the reason that it gives: the slow host is left out again |
| N423's `a_tick_that_begins_during_the_hang` | It has the first test's body, line for line, and fails at its assertion. Its mark is not strict, as the first one's was, since the hang and the wait are as long. So nothing will announce a fix |
| `never_rises` | As strict as it first was. With a limit that is always thought to bind, only the new case fails |
| N565's `only_the_fee_makes_up_for` | Sound. The old case asked for the bug. The new one fails without the fix, and also if the panels get no room |
| the outside check's B7 | Sound. It excuses only that phrase, in kW, and only a figure within its rounding of a committed one. The rest of the text is searched as before |

## Changed for N410 and N107

The proof no longer withholds trials, so the tests that knew its inside had to change. No seed changed.

| test | change |
|---|---|
| `test_proof.py`: `chance_neither_accuses` | Gone. A true bid now passes every trial, which `shows_the_same` asserts. A large lie must pass all 128, and `no_noise_that_a_liar_may_choose` bounds its chance in each |
| `shows_the_same` | The same count of values, in as many bins, to the same 7%. The share of trials opened has become the share of pairs opened at the lesser hash, to the same 0.006 |
| `shows_nothing_more`, and `no_noise_that_a_liar_may_choose` | The first asserts that the whole opening is zeros. The second has the new noise's reach, as many sums, and a smaller lie as well |
| `test_l1_false_power.py`: `a_smaller_lie` | Its liar is written for the new proof. The case of 130 kW is still expected to fail, and one of 210 kW is new |
| `whose_neighbour_helps` | Now `whose_neighbours_help`, and no longer expected to fail. It has the same assertion, more helpers, all three forms, and checks who is left out |
| `fits its noise to the challenge` | The same cheat, on the new opening |
| `no_report_brings_the_key` | Only the mark of expected failure has gone |
## Changed for N451, N510, W22 and N200

Listed by their author. No limit, timing or seed changed.

| test | change |
|---|---|
| `Story`, in `test_lost_records.py` | A hello that a test alters is signed again with that host's key, as an altered host would do. Otherwise it would count as silence, and three tests of fleets with concentrators would no longer reach their case |
| N451's `false_grants`, W22's `lose their disks`, N200's case with the log | Only the mark of expected failure has gone. N200 has a new case for what is left |
## Changes for B15, N72 and N110

Listed by their author. The auditor now refuses forged totals, where devices used to raise the alarm and act. No seed, limit or workload changed.

| test | change |
|---|---|
| B15's and N71's forgeries | The same forgeries. Each asked for a fresh record at the false price, and an alarm on every device. Each now asks that the leader put that price to the auditor, that the record is stale, and that every host holds. `do_not_act_on_forged_totals`, which was expected to fail, is one of them. The guesses at a top bit are for the wider receipts |
| N72's `raises_the_alarm_with_false_receipts_only_twice` | It asked for two alarms, and then for the host to be left out. It now asks for no alarm, nobody left out, and one pass an interval |
| N72's `the_auditor_lists_the_hosts` | It allowed three suspects. The log must now name that host alone, and have no other error |
| `only_a_host_that_spoils_its_receipts_is_named` | The receipts are off by 1, where they were off by 1,000 |
| `a_hosts_bad_receipts_do_not_stop_the_market` | It asked for an alarm at a false one, and now for none |
| S16's `lies_in_any_field[RepairReply-tree]` | The mark of expected failure has gone. The test beside it excused the alarm, and now only asks that the host is named |
| the auditor's rules, and the game of `hushgrid attack` | Their records have no receipts. So their auditor takes any totals (`take_any_totals`), as it would from an operator with a member's key. They ask the same, but that a record's terms come back unchanged |
| `test_own_price.py`'s `contradicts_itself` and `act_on_forged_totals` | They test the devices' own checks, so the auditor lets their records through. They ask the same |
| N514's two | One asked for the alarm, and one, expected to fail, for no unconfirmed record. The same lie must now give a stale record on which all hold, and blame no host |
| `without_recovery_churn_makes_a_phantom_imbalance` | Its control takes every check away, to show that the total is then wrong. The receipts now catch that too, so `without_certificate` takes them away as well |
| `a_lost_message_to_or_from_the_auditor` | It takes its cases from the list of messages. The two new ones come only after a lie, so N110's tests lose those |
| `test_receipts.py` | The same, modulo the prime, with one more guess at the halves |
| the outside check's lane `forged` | Stricter. The interval must be stale, where an alarm used to do, and `price_disputed` is no longer excused. The leader is made honest again before the market must recover |

An independent tester checked these. `shows_the_same` fails if a pair is not sorted, or if the noise is a tenth too narrow. Two had become weaker, and are mended. The rest are as strict.

- Nothing held a liar's chance to 1e-11 any more. `chance_does_not_pass_a_large_lie` does, also with false pairs.
- The liar in `whose_neighbours_help` opened the wrong one of some pairs. With the old share of trials allowed to fail, five of its nine cases still passed. It now proves a true bid, and all nine then fail.
Checked by an independent tester: as strict as before. `Story` signs again only a hello that a test has changed and whose signature it has left alone, with that host's own key.
So it gives a lying host nothing that a real one lacks, and a concentrator nothing. The three cases that lost their mark fail with their fixes taken out.
An independent tester read each of those changes, and found none less strict.
- `take_any_totals` and `any_totals` only make the auditor allow more, so the rules and the devices face a stronger forger than before. The real check is held by B15's tests, which fail without it.
- `without_certificate` has one use, a control that must end with a wrong total.
- S16's case for `RepairReply` now judges the lies that the test beside it used to, with no alarm excused.
- One change had been missed. The altered leader of the outside check's lane `control` still passed `deliver` an argument that had gone. That is mended, and the lane's checker again saw a record acted on before it was committed. The run ended as `ERROR`, since other work filled the cores.
## Changed for N445 and N542

| test | change | verdict |
|---|---|---|
| N376's `opened_for_want_of_a_broker` | The fake clock also stands in for the boot clock | As strict, by an independent tester |
| N441's `an_auditor_that_slept_too`, and N541's | Only the mark of expected failure has gone | Stricter, by the same tester. Both fail without the fix |
| N542's first test | Only the mark of expected failure has gone | By its author |
| N340's `slept_while_it_was_saved` | It moved the wall clock 35 s and let no time pass, which is N542's case with the opposite demand. Now the 35 s also pass. It asks that the record's setpoints are given, and that every one of them is stale | As strict, by an independent tester. It fails if the store ignores the wall clock, or keeps the old age once it has the time. It now judges every delivery of that interval, and not only the last |

## Changed for N590 and N515

An independent tester read these.

| test | change | verdict |
|---|---|---|
| `chance_does_not_pass_a_large_lie` | It is new | It only adds a demand. It takes the 0.53 from the test above it |
| `whose_neighbours_help` | The liar proves a true bid | As strict: the lie, the helpers and the demands are the same. `a_smaller_lie` still plays the earlier liar |
| `the_verdict_is_fixed_when_the_bid_is_frozen` | Its stand-in fleet also has its agents' numbers | As strict: no case or demand has changed |
