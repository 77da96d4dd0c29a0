# One exact set an interval

## The problem

Two exact totals of the same bids, one with a home and one without, give that home away. But homes crash between passes, and the search needs a second pass whenever
the price jumps. At 567e67d a second set was allowed if a *bench* of 20 to 200 random homes left with whoever had dropped out. That failed in three ways.

- The bench is different each time, so it averages away. In a week it gave up 26 points on a chosen home's consumption at 50,000 homes, and 24 at 400,000.
- Benches are healthy homes, so there could be few. A market that a few homes can move far ran out of them, and was stale in 7 intervals of 8.
- A fleet under 5,000 could afford none, so it summed all 1,924 prices in every interval.

| option | outcome |
|---|---|
| larger benches | the error grows only with the root of the size, and 0.4% of the homes was already nearly all that participation allows |
| one pass, always over the whole grid | the simplest. A trial took twice as long, and three times the memory |
| **blurred totals to find the price, and one exact set** | chosen. A blur costs nobody a place, so it can be as large as we like, and it can't run out |

[The rules](../../docs/auditor.md#the-rules) are in the docs. A blur is within ±*b*, where *b* is 12 kW times the root of the enrolled homes, and at least 400.
A blurred total above +*b* at a window's lower end, and one below −*b* at its upper end, *prove* that the price is inside. Only then is the exact set spent.

## The search

`python -m benchmarks.clearing.ladder`: the real search and rules on plain sums, for half a day, with 2% of the homes crashing in each interval. [The raw run](../../benchmarks/results/search.txt) has five other faults.
Each cell is the mean / the worst. Columns are those of all an interval's passes.

| market | passes | columns: 3,000 homes | 50,000 | 400,000 |
|---|---|---|---|---|
| calm | 1 / 1 | 220 / 221 | 107 / 108 | 80 / 81 |
| the price jumps in four intervals of six | 1.67 / 2 | 346 / 804 | 149 / 200 | 118 / 173 |
| the same, and supply is a flat staircase | 1.68 / 2 | 742 / 1,891 | 171 / 1,037 | 129 / 972 |
| inelastic: 0.1% of demand moves the price 6% | 2.00 / 2, or 3 at 400,000 | 1,620 / 1,700 | 894 / 1,158 | 414 / 1,143 |

None of the 10,296 intervals was stale. The inelastic market at 400,000 took a third pass in 1 or 2 intervals of 143, and never at 0.04% churn.
Losing a tenth of the generators between passes can cost a third pass in any market but a calm one. With 10% churn, the inelastic market takes up to four.

**The margin.** After a miss, the next window runs between the coarse probes at which blurred totals passed ±4 *b*. We began with 2.5, which allows for the blur twice over but
hardly for churn: 2% of 400,000 homes draw more than *b*. A margin that also grew with the fleet did no better than a larger constant. In the inelastic market, for four hours:

| margin | passes: 3,000 homes | 50,000 | 400,000 | columns: 3,000 | 50,000 | 400,000 |
|---|---|---|---|---|---|---|
| 1.5 | 2.21 / 4 | 2.36 / 4 | 2.72 / 4 | 1,491 | 654 | 758 |
| 2.5 | 2.00 / 2 | 2.02 / 3 | 2.40 / 4 | 1,486 | 655 | 500 |
| **4** | 2.00 / 2 | 2.00 / 2 | 2.00 / 2 | 1,609 | 872 | 412 |

**Coarse probes** were 64 cells apart. Where the price jumps, 32, 64 and 128 took 352, 315 and 308 columns at 3,000 homes, and 162, 136 and 146 at 400,000. 128 also needs almost one more exact opening.
But memory follows the longest ladder, not the mean, and a second window spans one or two gaps. So they are now as far apart as the first window reaches, from 40 to 64 cells, and in a second ladder they thin out with their distance from the window.
At 400,000 homes a calm interval pays 18 columns for that, and the worst with jumps went from 221 to 173.

**The first window** reaches 8 + 400 *b* / homes cells each way. The testbed's calm market never missed even with 100 in place of 400, but its curve is steep everywhere.
The town of real device models has flat stretches, where a proof needs a wider window. Over its day:

| in place of 400 | intervals with a second pass: 3,000 homes | 50,000 | columns: 3,000 | 50,000 |
|---|---|---|---|---|
| 100 | 9% | 5% | 179 | 72 |
| 200 | 5% | 2% | 188 | 76 |
| **400** | 3% | 1% | 247 | 95 |
| 800 | 1% | 1% | 407 | 134 |

200 would do too. We kept 400, since homes on their own connections pay mostly for passes, and hardly for columns.

**A miss is not always a jump.** At first, after a miss, the exact openings began where the blurred totals pointed. But on a flat curve the proof fails though the price has hardly moved, and
blurred totals then point almost anywhere. Exact totals far from the price are the ones that [tell most](slow-attacks.md#openings-that-tell-less). In a trial in the town at 3,000 homes, after a move of 4 to 94 cells,
they spanned 66 to 78 cells, against 28 to 40 at 567e67d. Now they begin at the last price unless a blurred total has ruled it out, and span 13 to 34.

## What a chosen home still loses

[The figures](../../benchmarks/results/privacy.md#one-chosen-home) are with the benchmarks. Blurred totals did what was hoped: 0.7 points on consumption in a week at 50,000 homes, where benches gave 26.

**We expected the same of leaving a home out of alternate intervals, and were wrong.** That guess came from the total at one price, where the base loads of 50,000 homes drown one:
it gains 0.2. But base loads cancel from the difference between two prices, and what is left changes slowly. So the victim's car and battery show, and from those its consumption: 4.0 points.
The noise that remains is mostly other homes' crashes. With hardly any, it is 17. None of this depends on the rules for sets, and 567e67d gave 3.9.

We modelled four cures (`python -m benchmarks.privacy.cures`, [raw run](../../benchmarks/results/cures.md)), and took none. The gains are on consumption, in a week at 50,000 homes. The aim is 1.

| cure | 2% churn | 0.04% | why not |
|---|---|---|---|
| none | 4.0 | 17.3 | |
| exact prices within 1 step of the record's | 0.3 | 0.5 | even in a steep market the blur is worth 8 steps, so no search could be sure of the price |
| within 8 steps | 1.0 | 5.2 | the honest search reaches 20 steps in a calm market, and 33 after a jump. A better one might do, but not on a flat curve |
| within 32 steps | 2.4 | 11.4 | it reaches 323 in an inelastic market and 905 on a flat staircase. Those would be stale |
| only the sign of each total | 2.6 | 15.2 | the auditor can't check the sealed total that it is asked about. Shifted to where zero is expected, a sign keeps 64% of the information |
| one absence in two hours at most, or a home keeps itself out for an hour | 1.9 | 7.7 | one long absence averages the crashes away nearly as well as many short ones. It would also keep out healthy homes on poor lines |
| noise of 50 kW on each exact total | 1.4 | 4.6 | that is about all the error that the balance allows, and on a flat curve it moves the price far more than we promise |
| of 150 kW | 0.6 | 1.2 | the same, three times over |

We had expected a band of prices to work, since the gain seemed to come from prices that are far apart. But ±8 steps already give a quarter of it, and ±32 over half: the crowd's response cancels as well between near prices.
A blur that shrinks towards the price fails as the band does. A flat market needs fine totals far from its price, and the auditor, which sees no totals, can't tell a flat market from a cheat.
The attempt did find that the patient cheat is stronger than we had said: 1.9, and not 0.4.

So the auditor warns, and [the threat model](../../docs/threat-model.md#an-operator-that-cheats-can-read-a-chosen-home) says what is left.

**The attacker.** It weighs 6,000 known homes by how well each explains what it saw, which is the best that can be done if they are enough. Two things mattered, in trials that we did not keep.

- Our first version knew the crowd's true mean in every interval, and used the likeness of the town's days to cancel the rest. With no crashes it read nearly every home's sensitivity, even at 400,000.
  No operator has that. It now takes the mean from its own 30% of the homes, and days are treated as unrelated.
- Prices from −60 to 5,000 gained 4.7 at 50,000 homes, where 20 to 300 gained 3.4, and 30 to 130 gained 3.8. Slots of one hour in place of two gained no more.

## A log that is put back

The rules live in the auditor's log. A copy from the middle of an interval has that interval's token and none of its openings, so it allows a second exact set, and one home is read to the watt.
A restarted auditor could refuse the rest of the interval. But then every crash of a lone auditor would cost an interval, to stop someone who has the auditor's disk, and so probably its key.
So it notes the restart in the log, and that draws a warning.
