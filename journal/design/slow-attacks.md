# Slow attacks: what a week of totals gives away

## The problem

An outside test read homes' price sensitivity from nothing but the exact totals and the public left-out list: 7 points in a day and 37 in a week,
at 3,000 homes. Our own attacks compared only neighbouring intervals, and had missed it. Seals cut the totals seen from about 130 an interval to about four.
To know whether that is enough took an attacker that could be believed when it finds nothing. [The figures](../../benchmarks/results/privacy.md) are in the docs.

## Regression

Openings are at irregular prices, so no one price has a series to regress. Instead the covariance of any two totals is taken from look-alike homes, which makes
least squares the best linear attack, with nothing to tune but these. Figures are the correlation of its estimate with the victims' rank on sensitivity, after a week.

| choice | measured | taken |
|---|---|---|
| look-alikes for each row of a block: 2, 4 or 8 | 0.45, 0.44, 0.43 (steady, 3,000) | 4 |
| add the blocks' estimates, or solve them together | 0.44 or 0.49; at 200 homes, 0.77 or 0.87 | together |
| variance not trusted to other rows: 1e-4 or 1e-2 | 0.53 or 0.51 (steady), but 0.07 or 0.11 (closed loop) | a small and a large one, and learn the mix |

## Kinks

On whole ladders in the frozen town, the first version gained 11 points in a week. It clipped outliers, and so measured a battery's bend at a fraction of its size.
Taking the median over a home's absences gave 20, and putting found homes back into the totals gave 22. A decoder learnt from the victims did no better than adding up the bends.

We don't have the outside test's fleet. With the final judge the control gains 4 points in a day and 28 in a week in the frozen town, and 35 and 66 in the steady one, so theirs lies between.
In the testbed's usual homes, whose batteries' thresholds move with the clock, an earlier judge found only 4 in a week. That is why the study does not use them.

## The judge was the weak part, twice

- Counting how often each score goes with each rank overfits, since a home appears in dozens of intervals. The baseline came out up to 7 points *below* a constant guess,
  which flatters every attack. The counts are now believed only as far as two halves of the homes agree on them.
- Ten imagined cases in each cell made the small control gain exactly nothing. It is now 0.2.

## The miss

We expected consumption to hold at every size. With the first search, the closed loop at 200 homes gave up 5.9 points in a week, on top of the ledger's 4.9; at 1,000 homes, 1.9; at 3,000, 0.6.
The steady town at 200 was on the line, at 1.0. Our reading is that a difference between two prices is free of the base loads' noise, so it shows who has a battery, a car or a heat pump,
and in the closed loop those are most of a home's power.

A search that never missed, and opened only the record's own two prices, still gave 3.5 (against 6.4 on the same six fleets). So no search meets the promise there, against that baseline.
What would help is fewer absences, or a left-out list that does not name homes. Neither was tried.

## Two baselines

The record carries those two totals, so part of the operator's gain is anyone's. The *whole ledger* baseline has them, with the generators' bids, which a reader needs to take the generators out.
The ledger holds only their setpoints, but their offers are not a protected secret. A reader without the bids lies between the two baselines, and was not measured.

We guessed that this would explain the miss. It explained less than half: the whole ledger gives 7.7 points, and the first search still gave 3.3 (bound 3.7) beyond it. That much was the search's own doing.
Both figures are published, since the second alone would hide what the ledger loses.

## Openings that tell less

In the closed loop the price usually moves by one cell, yet the openings spanned eight (medians). The search took the curve to fall by 1.3 kW a cell, where it fell by 9, and overshot.
Gains are on consumption, in a week of the closed loop at 200 homes, on the same nine fleets. Their standard errors are 0.2 to 0.35.

| search | openings | gain | beyond the whole ledger |
|---|---|---|---|
| the first | 3.8 | 6.3 | 3.5 |
| no slope: a cell at a time, then doubling | 3.6 | 4.5 | 1.7 |
| the last record's slope, and steps of at most 2, 4, 8... | 3.1 | 4.4 | 1.4 |
| that slope, and six openings over bisection instead of two | 2.9 | 4.2 | 1.3 |
| and steps of at most 4, 16, 64... | 2.9 | 4.1 | 1.1 |
| and a first guess that follows the last two prices' trend | 2.9 | 3.4 | 0.5 |
| **that slope, and six over only within 16 cells of the last price** | 2.8 | 4.2 | 1.2 |

- The slope alone is not enough. With two openings to spare, the guard that lets bisection finish forced far jumps: the mean span grew from 27 cells to 73.
- Six to spare everywhere made the auditor warn of an honest search when prices jump: an excess of 194, where 150 is the limit. Only near the last price, it is 1 to 3.
- The trend looked best, but was picked on those nine fleets. On six fresh ones it gave 0.87 beyond the whole ledger, and the choice gave 0.88. It also needs a second record, so we left it out.

On all fifteen fleets the choice takes 5.9 to 3.5, and 3.3 to 1.0 (bound 1.26) beyond the whole ledger. **That is still a miss, by either baseline.** The steady town did not improve
(1.1 to 1.2 on the same twenty fleets, or 0.3 to 0.4 beyond the whole ledger). When prices jump, it costs 0.6 more openings.
It applies only where the first ladder is the whole grid: `benchmarks.clearing.ladder` gave the same figures as before at 5,000 and 10,000 homes.

## Transcripts

A fleet under 5,000 sums 1,924 columns, or 450 kB a home. Transcripts keep about 128 of them, evenly spread, which takes 30 kB. The recorder can't know the price beforehand,
so the attacks on messages take their targets at the nearest kept prices. They always have the auditor's keys: an attacker without them only has one more mask to get through.
The attacks between passes and between intervals are gone, since the regression takes in both.
