# Seals, against an operator that cheats

> **Superseded in part** by [attacks-on-the-pass.md](attacks-on-the-pass.md). These games were played against the earlier pass.

Every earlier set of the auditor's rules fell to the next attacker. So we wrote an operator that runs its own software and holds the network, and set it on the real
hosts and the real auditor. Against [one exact set](one-exact-set.md) it read no home in 2,060 games. A game is one interval, so it says nothing of
[what such an operator learns over a week](../../benchmarks/results/privacy.md#one-chosen-home).

    .venv/bin/python -m benchmarks.privacy.games --save FILE      # every table here: an hour of CPU

[The raw run](../../benchmarks/results/games.jsonl) has each game's score.

## The game

It has 100 homes and 4 generators, each on a host of its own, and two auditor replicas. Bids come from the product's device models, in drawn states. The victim is
an honest home with a battery, a car or a heat pump. Up to 30% of the homes, and all generators, show the operator all that they see.
Games have a network of their own, on which nothing takes time, so one costs about a second and a half.

The random operator plays two to four passes, at the default `min_share`. It knows which homes have something to steer, and may leave out as many of them as the rules allow.

- **With the hosts,** it shows some other ladders and roll calls, probes off the grid, voids edges, holds messages back and replays them, hurries, evicts, forces repairs and restarts the victim.
- **With the auditor,** it asks for exact and blurred openings of sets that differ by the victim, or that nobody played, and for generators' seals. It goes on after the countersignature.
  It races the replicas, restarts them, and has their log wiped or put back from before the interval.
- **With the directory,** it has agents retired, tells the auditor and perhaps the hosts, and then announces under the old version or the new.

## The judge

A home is **read** if one of its inputs, or the difference of two, follows from all that the attacker saw, or follows but for a whole number of kW. Edges' secret sums
are eliminated by a search for components, and seals, blurs and inputs in a prime field. There are no floats.

- **It leans towards the attacker.** Every masked input is given away. Prices within three steps of the grid are one unknown. So are all prices, for a home that responds to none of those announced.
- **Seals and blurs are named by their values.** Naming them by pass and column would assume what is to be tested, that none is used twice.
- **It checks its own model.** Each masked input must equal the true bid, seal and flows, and each opening the sum of its seals, to within a blur. Otherwise there is no verdict.

## Results

| homes | colluding | games | homes read | fewest honest homes in a sum that was learnt | games won with the auditor's keys |
|---|---|---|---|---|---|
| 100 | 0% | 500 | 0 | 14 | 461 |
| 100 | 10% | 500 | 0 | 9 | 455 |
| 100 | 20% | 500 | 0 | 7 | 462 |
| 100 | 30% | 500 | 0 | 5 | 470 |
| 3,000 on 50 hosts | 30% | 50 | 0 | 445 | 46 |
| 10,000 on 50 hosts | 30% | 10 | 0 | 1,793 | 9 |

Half of the small games had no period, and so no clock to check. The smallest sums are of the few homes that respond between two prices, once the operator has left others out.
The same operator can win: of 40 games, it won 25 with the rules off, 15 with a second exact pass allowed, 17 with no blur, and 2 at a `min_share` of a half.

21 attacks by name read nobody in 8 games each, even at a `min_share` of a half. They include [P1 and P3 to P8](attacks.md#seven-attacks-from-outside). With the auditor's keys
most win every game: the operator and the auditor together can read any home. Devices themselves refuse P6, P8, a repair edge by edge, and prices off the grid.
`tests/findings/test_p1_p3_p6_real_processes.py` plays three on real processes.

**In cells,** at commit ffafd65 (not in the repository), the same operator also alters the concentrators, keeps cells on old directories, and has backups step over homes. With `--scale 0.25`, it played the same 510 seeds with
one cell and with `--cells` 1, 2 and 3. It read no home in those 2,040 games, of which 56 had 3,000 homes or more. No attack by name read one, and every control gained ([raw](../../benchmarks/results/games-in-cells.jsonl)).

## Controls

Each defence, switched off or done wrongly, alone, in 8 games with 30% colluding:

| defence | the attack | the mean of | on | off |
|---|---|---|---|---|
| `check_one_exact_pass` | one pass with the victim, and one without | homes read | 0 | 1 |
| `check_same_set_and_ladder` | two replicas at once, with the victim and without | homes read | 0 | 1 |
| `check_enough_homes` | a set of one | homes read | 0 | 1 |
| `min_share` of 0.75, or else a half | leave out every other honest home that responds | homes read | 0 | 1 |
| `check_token` | a second set, after an older log is put back | homes read | 0 | 1 |
| a pass keeps its directory | the same opening again, once the victim is retired | homes read | 0 | 1 |
| the announcement in the seal | a shorter ladder, whose free canary stands in a probe's place | homes read | 0 | 1 |
| the blur | blurred totals with the victim and without | homes read | 0 | 1 |
| its last digits, or else whole kW | the same | homes read, after the decimal point | 0 | 1 |
| the column in its key | the same, at two prices | homes read | 0 | 1 |
| the pass in its key | two passes that have different prices in one column | homes read | 0 | 1 |
| the set in its key | one pass with two sets, after a log is put back in mid-interval | homes read | 0 | 1 |
| `check_directory` | retired colluders fill up a set, under the old directory | homes in the smallest sum | none opened | 16.8 |
| `check_count` | open every column, exactly and blurred | openings | 32 | 44 |
| `check_time` | open half the homes, wipe the log, and open the others | openings | 16 | 32 |
| `check_on_the_grid`, and the hosts' own check | probes just around the victim's threshold | openings | 0 | 2 |
| `open_generators` | ask for generators' seals at every price | prices shown | 2 | 22 |
| `check_record` | a record that counts an absent victim in | absences not in the ledger | 0 | 1 |
| `check_not_countersigned` | one more opening, and then another record | records countersigned | 1 | 2 |

Two of these only back up another defence. A pass has one set, so the set in a blur's key matters only once the log has forgotten, and then a second exact set can be had too.
And hosts refuse prices off the grid before the auditor is asked.

**One uniform draw** takes more than a game to break. The largest and the smallest of many readings lie at the blur's edges, so the error of their *midrange* falls with the number of readings,
and not with its root. This is the median error, in kW, on 100 homes with a steady load, after a day of blurred openings:

| blur | 3,000 homes: by the mean | by the midrange | 50,000: by the mean | by the midrange |
|---|---|---|---|---|
| one draw | 3.3 | **0.11** | 14.4 | **0.39** |
| three draws, as built | 2.1 | 7.1 | 10.6 | 33.5 |

## What is left

- **A copy of the log that is taken and put back within one interval** allows a second exact set, and the victim is read. A test shows it, and [the auditor warns](one-exact-set.md#a-log-that-is-put-back).
- **An operator that knows where each home responds** does better than this one, which knows only whether it does. [That is measured apart](../../benchmarks/results/privacy.md#a-set-that-is-chosen-to-expose-it).
- **The blur is sized for homes.** One interval's 16 blurred totals show any one member to a standard error of a twelfth of the blur: 33 kW among 1,000 homes, and 224 kW among 50,000.
  So a factory or a generator is roughly read at once. This is arithmetic, and was not played.
- **The games do not play** a host's timing, or the outlook, which have tests of their own. Colluding homes run the real software, and all hosts are shown one graph in a pass.

Until 567e67d a second exact set was allowed, if a *bench* of random homes left with the victim. That also survived 2,000 games, and then fell to an operator that repeated it for a week.
So a rule that survives the games must still face the slow attacks.
