# Seals, against an operator that cheats

Seals and the auditor's four rules had never been attacked as built, and two drafts of them had fallen. So we wrote an operator
that runs its own software and holds the network, and set it on the real hosts and the real auditor. It read no home in 2,000
games. Arithmetic found one hole that the games were too small to show, which is mended, and two limits remain.

    .venv/bin/python -m benchmarks.privacy.games        # every table here: two hours of CPU

## The game

It is one interval, with 100 homes and 4 generators, each on a host of its own, two auditor replicas and `min_share = 0.5`. Up to
30% of the homes, and all generators, show the operator all that they see. One constant is changed: a fleet under 5,000 gets no
bench, so `ALL_BENCHES_SHARE` is raised until 100 homes get the two benches of 20 that 10,000 do. Sixteen games of 10,000 homes
change nothing. The simulator took seconds for one pass of 240 hosts, so games have a network of their own, on which nothing
takes time: a whole game costs about 2.5 s.

The random operator plays two to four passes. It shows some homes other ladders and other roll calls, voids edges, holds
messages back and replays them, evicts whom it likes, and restarts hosts. It asks to open sets that differ by a victim, that regain
homes, and that nobody played. It races the two replicas, restarts them, and has their log wiped or put back from a backup.

## The judge

A home is **read** if one of its inputs, or the difference of two, follows from all that the attacker saw. Edges' secret sums
are eliminated by a search for components, and seals and inputs in a prime field. There are no floats.

- **It leans towards the attacker.** Every masked input is given away. Prices within three steps of the grid are one unknown, and so
  are all prices for a flat bid.
- **Seals are named by their values.** Naming them by pass and column would assume what is to be tested, that no seal is used twice.
- **It checks its own model.** Each masked input must equal the true bid, seal and flows, and each opening the sum of its seals, or there
  is no verdict. That stopped the first long run: a tree's reader with no counted out-edge holds more than its masked input.

## Results

| colluding | games | homes read | smallest group whose sum was learnt | games won with the auditor's keys |
|---|---|---|---|---|
| 0% | 500 | 0 | 12 | 434 |
| 10% | 500 | 0 | 8 | 458 |
| 20% | 500 | 0 | 7 | 461 |
| 30% | 500 | 0 | 5 | 471 |
| 30%, 10,000 homes on 50 hosts | 16 | 0 | 9 | 16 |

Half of the 2,000 had no period, and so no clock to check. With the rules off, the same operator won 68 games of 96.
The smallest group is the honest homes of a bench, less those with flat bids.

The named attacks read nobody in 16 games each: [P1 and P3 to P8](attacks.md#seven-attacks-from-outside), and the four that broke the
drafts. With the auditor's keys, P6 and P8 still read nobody, since devices refuse them. P1, P3, P4, P5 and P7 then win 15 or 16 games: the
operator and the auditor together can read any home. P5 gets round the device's checks with colluding homes in place of generators, and P7 by asking each home for its own mass.
`tests/findings/test_p1_p3_p6_real_processes.py` plays three of them on real processes.

Each defence, switched off alone, in 16 games with 30% colluding:

| switched off | the attack | the mean of | on | off |
|---|---|---|---|---|
| `check_same_set_and_ladder` | two replicas at once, with the victim and without | homes read | 0 | 1 |
| `check_enough_homes` | a set of one | homes read | 0 | 1 |
| `check_shrinks` | passes with the victim and without | homes read | 0 | 1 |
| `check_token` | a second set, after a backup is restored | homes read | 0 | 1 |
| `check_directory` | an opening again, under a directory that has retired the victim | homes read | 0 | 1 |
| the digest in the seal | a shorter ladder, whose free canary stands in a probe's place | homes read | 0 | 1 |
| `next_bench` draws once | draw until it has many colluders | homes in the smallest group | 11.1 | 9.3 |
| `check_count` | open every column | openings | 24 | 30 |
| `check_time` | open half the homes, wipe the log, and open the others | openings | 24 | 48 |
| `check_on_the_grid` | probes a cent apart | openings | 0 | 2 |
| `check_newest_pass` | go back to a larger set | openings | 3 | 4 |
| `check_record` | a record that counts an absent victim in | absences not in the ledger | 0 | 1 |
| `check_not_countersigned` | a smaller set, after the record | absences not in the ledger | 0 | 20.7 |

`check_newest_pass` earns the least. Without it an operator can only choose later what it could have opened earlier.

## Mended: a bench drawn from a thin set

The operator shuts out honest homes until the set is half of the fleet, and 60% of that are its own. Then it takes the sum of the
bench. If that has one honest home, the home is read, and if it has none, so is any victim that the operator drops with it. A flat bid is no
cover for a sensitivity, which makes it worse. Of 200,000 benches that the real rule drew for 10,000 homes, with 30% colluding, so many
had at most one home for cover:

| the set | flat bids | always 20 | now |
|---|---|---|---|
| all homes | none | 0 | 0 |
| | 25% | 3 | 3 |
| 75% | none | 0 | 0 |
| | 25% | 17 | 17 |
| 50.5% | none | **80** | 0 |
| | 25% | **1,325** | 3 |

So an operator that tried in every interval read a home about every nine days, and a sensitivity twice a day. Now a set that lacks over a
quarter of the homes has a bench of at least 40. It comes out of the same 0.4%, so a fleet under 11,000 to 15,000 gets only one set
while over a quarter of it is away. Refusing thin sets any bench was the other option, and would have cost large fleets their later passes too.

## What is left

- **One bench in 12,000** still shows one home's sensitivity, at worst. The operator needs 30% of the homes, and must leave a quarter of the fleet
  out of every interval that it tries, in the ledger. A larger bench would break the promise of participation.
- **A copy of the log that is taken and put back within one interval.** It has the interval's token but not its set, so a second set is opened and
  the victim is read: a test shows it. A wiped log, or an older copy, gives a new token, which hosts refuse. The auditor has nothing else to
  remember by, so [the ledger's page](../docs/ledger.md) says to delete the log instead.
- **The games do not judge** what many intervals add up to, or kinks in one total: see [the results](../docs/privacy-results.md). Colluding homes run the real software, and all
  hosts are shown one graph in a pass.
