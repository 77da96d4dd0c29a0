# The simulator, and what it found

> **Superseded in part** by [safety-net.md](safety-net.md). Its stories and planted bugs have changed, so these seeds no longer replay.

## The design

The logic of hosts and coordinators had to run unchanged on a virtual clock. We weighed three ways, on paper. An asyncio loop with virtual time keeps the code natural, but ties the
protocol to a loop. Pure functions that return lists of effects make a leader's long sequence of steps into a large state machine. We chose generators that act through a small `World`: a
pass reads from top to bottom, and the simulator is a heap of events.

Faults strike at the nodes' own steps (a message sent, an entry saved, a record appended), not at random times. A virtual clearing takes 10 ms in a 20 s period, so random times would almost
always hit an idle cluster. Every seed also draws a nasty market, an odd fleet and the scenario faults, and is judged by the same checker as a real run. A seed costs under a second.

## What it found

The first 100 seeds all passed, which proved little.

| seeds | failed | causes |
|---|---|---|
| 1,200 | 19 | shortages sized wrongly on a ramp at the cap; a new leader that did not wait for hosts to redial; homes left out because their neighbours had crashed; gossip too slow under loss |
| 2,500 | 2 | rings that fell into pairs; a leader's jumped clock |
| 2,500 more | 2 | heartbeats that slowed down when timeout grew; gossip against the deadline |
| 10,000 | 2 | a leader that counted its own pause against restarting hosts |
| 10,000 more | 1 | too few homes used up all passes in 5 s, while hosts were restarting |
| 10,000 more | 1 | a host whose homes' neighbours had crashed was taken for cut off, on the strength of one lost edge |

None was a wrong price, or a lost or forked record. Most of these seeds are now tests. The final campaign is in [fault testing](../../docs/fault-testing.md).

## Homes that run out of neighbours

With the lean pass and cells, about one seed in a thousand broke promise 5. Nearly all had 30% churn and 20% loss in a tiny fleet.

| seeds | cause | cure |
|---|---|---|
| 200991, 303706, 306367 | A home with three or four edges lost them by chance, pass after pass. Its host was then taken to be cutting itself off | From the third pass, secret messages go two or three times. Only a host's worst agent counts against it, and only in the direction with fewer losses |
| 202258, 400623, 401660 | A thin pass had a good total, but was dropped when its missing hosts answered a ping. The repeat then failed | The thin total is kept, and opened if the repeat fails or is too slow |
| 201873 | The last home of a cell had just restarted, had no neighbour, and held up the fleet | A pass is not run again for a single home that did not stay up |
| 503534 | A large liar's neighbours were given up on along with it | When a host is dropped as isolated, the others get a pass without it |
| 501832 | A liar made a crashed home's input look wrong, and that home's whole host was dropped | Only a dispute or a false row drops a host |

More passes alone would not do for the first: with three edges each, five passes in six are thin. Our first cure for the second was a better estimate of the time that a repeat needs, and that itself caused two of those seeds.

**Not mended:** in seed 303324, only three of a cell's five hosts were alive, and lost messages made the second reply take 5 s. The wait for the rest grew with it, past a deadline of 15 s. The seed passes now, but only because timing has changed.

## Two excuses of the wrong length

Of 2,000 new seeds at c96a34d, two failed. In both the market was right.

**7001674, with cells.** A host was down from 80.3 to 84.3 s, and a gate closed at 83. So it had no bid, and sat that interval out. But its excuse went by the ledger, which an outage had left an interval behind.
A host's excuse now covers every gate that closes while it is down.

**7001871, with cells and a grid.** Four of a cell's five homes crashed, so the fifth could be neither hidden nor left out, and the interval was rightly refused.
But that home's disk had been put back in the interval before. It had long been up again, and its excuse ran 0.1 s past that interval's record. So the judge did not count it as healthy, and saw no cause.
The judge now also counts cover with the agents whose fault was over by the gate. `tests/protocol/simulated/test_thin_passes.py` has both cases.

An independent review found the first sound: it adds only intervals whose gates closed before the host was back. The second at first counted every agent that was hit in an earlier interval, even one that was still down.
Such a home, taken for the last of its cell, excused a planted bug that refused the interval (`still_down_cannot`).

## New seeds after the fixes that followed b2b75f1

An independent tester played 5,910 seeds while fixes were still being merged. Each range is given by its first seed and its count.

| commit | plain | `--cells` | `--grid` | both | failed |
|---|---|---|---|---|---|
| 6bf834e | 8100000, 450 | 8110000, 300 | 8120000, 450 | 8130000, 300 | 1 |
| b2d4441 | 8140000, 750 | 8150000, 450 | 8160000, 750 | 8170000, 450 | 2 |
| 38fc979 | 8180000, 500 | 8190000, 300 | 8200000, 450 | 8210000, 300 | 3 |
| 1592a90 | 8220000, 150 | 8230000, 80 | 8240000, 150 | 8250000, 80 | 1 |

None was a wrong price, or a lost or forked record.

| seed | whose fault | cause |
|---|---|---|
| 8110042, cells; 8180079 | the judge's | A host started by a wrong clock, and no leader told it the time before the gate: [N250](../bugs/N250-a-start-by-a-wrong-clock.md). The first now passes, and the second still fails |
| 8150268, cells | the product's | A fresh record came too late for every device: [N251](../bugs/N251-fresh-at-the-last-moment.md), open |
| 8200160 and 8240012, grid | the product's | Generators that were taken out left the homes with no cover: [N252](../bugs/N252-generators-out-leave-no-cover.md), open |
| 8160734, grid | the product's | A liar's two false rows cancelled, so the total was true but its receipts failed. Devices raised the alarm, and the host was named: [N72](../bugs/N72-a-false-receipt.md), known |
| 8210016, both | the product's | Four of a cell's five homes were down, and two passes took 11 s of 15: [N20](../bugs/N20-small-cells-run-out-of-passes.md), known |

Some lanes of the outside check ran beside them, on a busy machine, with storms of 60 to 80 s.

| commit, seed | kept | others |
|---|---|---|
| 6bf834e, 8101 | `greedy`, `watched`, `vote`, `weak`, `slow_consumer`, `storm_commit` | `control` was caught. `forged` missed the hosts' alarm, whose words had changed, and was mended |
| 52e2fb6, 8102 | `storm_cells`, `operations`, `stolen_keys` | `control` was caught. `forged` kept B15. It breaks B1, B2 and D2, as [is known](../bugs/B15-forged-totals.md) |

## New seeds at 30d134b

An independent tester played 600 seeds: 150 each from 8400000 (plain), 8410000 (`--cells`), 8420000 (`--grid`) and 8430000 (both). None failed.
The judge had the narrower excuse for [N250](../bugs/N250-a-start-by-a-wrong-clock.md), as it has again now.
No seed puts a generator outside cell 0, so none could find [N430](../bugs/N430-a-slow-liar-beside-a-generator.md).

## With ratings

`--ratings` rates nine agents in ten at their largest bid, and gives a tenth, half or all of the agents a host of their own. So passes are inspected. These were played after the fixes for N410 and N107:

| first seed | seeds | also | failed |
|---|---|---|---|
| 9400000 | 200 | | none |
| 9410000 | 200 | `--cells` | none |
| 9420000 | 150 | `--cells --grid` | 9420041, which is [N541](../bugs/N541-a-concentrators-clock-jumps.md), and not the inspection's fault |

Without ratings, 300 seeds from 9430000 and 300 with cells from 9440000 had one failure each, which the code before those fixes has too. 9430159 is [N542](../bugs/N542-a-jump-before-the-act.md), and 9440037 is [N20](../bugs/N20-small-cells-run-out-of-passes.md).

The privacy attacks were played on rated fleets too, by hand, since `hushgrid attack` has no such option.

| attack | result |
|---|---|
| listening, under nine kinds of trouble: crashes in each round, late reports, a repair, gossip, stalled and delayed hosts, and the standard faults. Each had 3 or 15 fleets of 150 to 1,500 homes | no attack gained, and no reading was unexplained. Many had too few victims to rule a gain out |
| 118 games of an operator that cheats, by name and at random, with cells and without. It ran the inspection, or skipped it | no home read. Earlier games crashed a retired host: [N540](../bugs/N540-a-pass-for-a-retired-host.md) |

At a `min_share` of a half the random operator read a home in a few games, as it [does without ratings](seals-under-attack.md).
The attacks see the masked inputs that an inspection decrypts, but not its trials. Only `tests/consensus/test_proof.py` checks that those show nothing.

## New seeds at 9e7f43c

Of 2,000 new seeds, none of 1,400 plain ones from 8500000 failed. Three of 600 with `--cells`, from 8510000, did. None was a wrong price, or a lost or forked record.
All three were the product's fault. They are mended, and are now tests. The judge has not changed.

| seed | cause |
|---|---|
| 8510274 | Two rules for dropping hosts cancelled each other, so a cell's last two homes got no backup neighbours in time: [N502](../bugs/N502-forgiven-too-soon.md) |
| 8510433 | Late orders of an earlier leader ended three passes: [N501](../bugs/N501-late-orders.md) |
| 8510550 | A concentrator whose clock jumped dropped its part of the pass, since the fix of N340: [N500](../bugs/N500-a-concentrators-clock-jumps.md) |

With those fixes and [N503](../bugs/N503-a-server-that-slept-too.md)'s, 900 more were played.

| seeds | failed |
|---|---|
| 300 with `--cells`, from 8520000 | none |
| 300 plain, from 8530000 | 8530047, as it does at 9e7f43c. A liar's false receipt raised the alarm, and its host was named: [N72](../bugs/N72-a-false-receipt.md), known |
| 300 from 8540000, two in three with cells, and with two strikes in three a jump of a clock | 8540156: [N505](../bugs/N505-a-moment-of-wrong-time.md), since fixed |

## New seeds at 1ac335e

Of 2,000 new seeds, two failed, both by [N542](../bugs/N542-a-jump-before-the-act.md): a host's clock jumped just after it saved a record, and its devices held. That is now fixed, and both pass.
None was a wrong price, or a lost or forked record. The judge has not changed.

| seeds | failed |
|---|---|
| 1,000 plain, from 9100000 | 9100048 |
| 600 with `--cells`, from 9110000 | 9110102 |
| 200 with `--ratings`, from 9120000 | none |
| 200 with `--ratings --cells`, from 9120200 | none |

With the fixes of N542 and of [N640](../bugs/N640-one-fast-clock-kept-a-host-out.md) to N643, none failed of 300 plain ones from 9130000, or of 300 with `--cells` from 9140000.

At 70d93a2, two of another 2,000 failed. Neither gave a device a wrong setpoint, or lost a record.

| seeds | failed |
|---|---|
| 1,200 plain, from 9300000 | 9300749, which is [N680](../bugs/N680-a-hold-that-the-journal-lacks.md) |
| 600 with `--cells`, from 9310000 | 9310510: `too_little_cover` at a deadline of 15 s, after four passes, with cells of about ten homes, 30% of them crashing and 20% loss. That is the pattern of N20, though its passes were not traced one by one. It passes at 9e7f43c, which draws other delays |
| 200 with `--ratings`, from 9320000 | none |

## Planted bugs

`hushgrid simulate --seeds 200 --plant NAME`:

| bug | seeds that caught it |
|---|---|
| `drop-a-correction` | 151 |
| `sign-before-commit` | 107 |
| `answer-before-saving` the bids | 62 |
| `ignore-the-fencing` | 0 |

Each patches the product. Two of the first four patched the simulator's own disk and ledger, and so said nothing about the real ones: see [testing the defences](defences.md).

Two lessons. A deposed leader rarely gets as far as appending, so fencing has an aimed test. And a dropped correction was at first caught by only 35 seeds, those in which *every* retry failed, so a rare error in the
running sums could have hidden behind retries. Now any gathered pass that is not exact is a finding by itself. In 10,000 seeds there was none.

## What it can't find

Its fleets have at most 63 agents, so they never lean on scouting. A search that scouted for ever on a flat curve, in fleets of 3,000 or more, got past all these seeds and was found by
running unfamiliar markets on real processes. Its ledger is a model: etcd's own failures are tested [with etcd](etcd-data-loss.md).
