# Tests that were replaced

A test may be replaced only by one as strict. This is a review of every test that was changed or removed between 567e67d and c96a34d, by someone who wrote none of those changes.
77 names are gone. Changes of an import, a signature or a word, and those that only add cases, are not listed. Paths are under `tests/`.

## Eased, and the old limit fails

Each old limit is back, in a test that is expected to fail. The eased one stays beside it, so that things get no worse.

| old test | successor | verdict |
|---|---|---|
| `test_clearing`: a stalled host is waited for once; suspicion does not lapse | 3.2 s for 0.5 s, and a period of 4 s for 2.5 s | [N45](N45-stall-costs-every-interval.md) |
| `test_s2_s3_s5`: a home that never answers, or whose bid read hangs | 1.6 or 3.6 s for 1 s | N45 |
| `test_search`: few and short passes; an imbalance takes one pass | 220 probes for 64, and two passes | [N46](N46-longer-ladders.md) |
| `test_clearing`: no huge ladder on a flat curve | 900 probes for 700 | N46. The other market is back at 700, and passes |
| `simulated/test_auditor`: a new leader without the sealed totals, and no home lost | stale for fresh | [N47](N47-sealed-totals-lost.md) |
| `test_rules`: 24 openings; a later set gains no home; an earlier pass gets nothing new. Likewise `test_openings` | 24 openings again, but of any sets | the rest is N37 |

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

Simulator seeds 7001674 and 7001871 showed the judge to be wrong: see [the simulator](simulator.md#two-excuses-of-the-wrong-length).
