# A second check of the tests that were replaced with the pass, the directory and the register

A model that wrote none of the change did this. It listed the 370 test names that are gone, in 74 files, and held them against the rows in this folder.
It read the diffs of most tests that stayed. Of the deleted files it read the names, and few bodies. It ran no campaign on real processes, and no lane of `tools/outside-check`.

## Breaking the product

It made 21 breaks, one at a time, and ran the nearest test files. 17 were caught. The other four were not tried against the whole suite. Each now has a test that fails with the break.

| where | caught | not caught |
|---|---|---|
| The equation | no check at the cell; none at the leader; the auditor's openings not held against its proof; a child's signature not checked | |
| The auditor, on proofs | a false proof taken; a missing one ignored; other inputs at the opening; other inputs at the signing | |
| The auditor, on the record | other totals; other lines | true totals at two other opened prices; a fill or price that the totals don't give. Both are now in `lies/test_operator.py` |
| A host's cover | the last edge shown; earlier ones forgotten; one edge enough; generators as cover | cover counted by a host's enrolled homes, so that a cell could leave out all but one: `device/test_refusals.py` |
| The timing rule | half the patience; no end to the time for work; no echo clock | absent with under three asks: `test_debtors.py` |

## The rows that change a fault test

| row | verdict |
|---|---|
| links.md: 4 generators for 60 | **The workload was cut because the tests failed.** Their faults and assertions stand, and none counts generators, so they guard outages as strictly. But the old pass kept a period of 1 s with 60, and this one can't: 60 proofs on the whole grid took 8.2 s of CPU on a loaded machine. That is a real loss, now in the changelog. `test_runbook.py` was lightened too, and the row gives no failure there. `test_blackout.py` was reported to fail once with 4, under heavy load |
| units.md: a flat curve | As strict. Any price is optimal there, and a new test pins the edge at 1.01 times the rounding. The rounding itself is larger, and the judge's slack went from 1e-7 kW a participant to at most 5e-7, which no row says. docs/promises.md does. `contradiction` lets a leader call twice the rounding balanced, though an honest one now uses half of that |
| findings.md: a lone stall of 3 s; late shares in gossip | **What was guarded is now expected to fail. These are regressions, and are not mended.** Both are known issues |
| findings.md: 4.1 s for 3.6, 2 s for 1.5, 240 s for 90 | **Limits loosened to fit the design.** They cost only time, and [each has its reason](../design/timing-cases.md). They are not as strict |
| prepared-pass.md: a stalled host with a generator | **Likewise:** 5.5 s for 3.2, and other tests moved the generators off their stalled host. In return a stall of 2 s keeps the generator |
| prepared-pass.md: 30 s for 8; 80% loss for 40 | Sound. The old fault now has a better outcome, and the refusal is still tested |
| prepared-pass.md: a home with no route | The successor lost only branches, only in a tree, and had no limit. The old fault, both forms and the 1 s are back in `timing/test_lost_messages.py`, on a narrow ladder, and pass |
| prepared-pass.md: crashes beside a liar | Only with a host for each home now. `test_cunning_homes.py` still has large hosts |
| brokers.md, field.md, outer.md, rolls.md, register.md | Sound. A revoked token's first connection is closed, where it was refused, as its row says |

## Changes that had no row

| old test | the promise | what guards it now |
|---|---|---|
| `findings/test_p1_to_p8_*`, `test_n540_*` | A cheating operator reads no home. A retired host stays up | `privacy/test_cheating_operator.py` |
| `findings/test_p1_p3_p6_*` | The same on real processes | `privacy/test_meddling_on_real_processes.py`, with no colluding host |
| `findings/test_{p9,p10,h11,n16,n37,unnoticed}_*` | The auditor's limits, and fresh masks | The same tests, in `tests/privacy/` |
| `attack/test_trial.py`: a lost masked input, and its control; a repair; a stalled host | Faults expose only the homes that the threat model names | `a_liar_makes_every_row`, `a_row_that_the_network_holds_up`, `would_notice_a_cell`. **Weaker:** no test there has 50% loss, and a held-up row exposes a home to operator and auditor with no neighbour's help. The changelog says that |
| the same file: nobody gains | No estimator beats its baseline | **Fewer samples:** 500 homes for 3,000, and 80 for 600 in gossip, each now with a host |
| `attack/test_real_runs.py`: killed hosts | No mask is used twice, in two runs or two lives of a host | `runs_whose_homes_crash`, with 100 homes for 800. Kills moved to the test of cells, which compares no masks. `privacy/test_silent_breakages.py` holds seeds to the host's entropy |
| `attack/test_active.py`: a mute reader | The judge misses no masked input | There is no reader |
| `benchmarks/test_studies.py`: two on gossip's rounds | Gossip has enough rounds under loss | The cell runs it until it converges: `simulated/test_examination.py`, `test_own_price.py` |
| `findings/test_w20_*`: over 80 rounds | Gossip really ran | The same, with over 50 |
| `protocol/test_message_sizes.py`: `Shares` | No uncounted bytes | The same, with `Seed` |

## Expected failures and known issues

All are strict, and each has an entry in the README. Six marks named no exception: four in `test_h4_the_route.py`, and one each for N12 and H11. Each was seen to fail at an assertion, and now says so.
N181's entry is deleted, since its test passes.

One is added. docs/promises.md had come to say that promise 4 holds against lies, but a leader that feigns a shortage gets it countersigned. Only the threat model knew.
The leader could prove its rows at the ladder's end, and the auditor check them as it does a fresh record's.

A slow disk after a long outage is also a new expected failure, against promise 5. It was not played on the old pass.
