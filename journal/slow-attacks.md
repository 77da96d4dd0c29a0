# Slow attacks: what a week of totals gives away

## The problem

An outside test read homes' price sensitivity from nothing but the exact totals and the public left-out list: 7 points in a day and 37 in a week,
at 3,000 homes. Our own attacks compared only neighbouring intervals, and had missed it. Seals cut the totals seen from about 130 an interval to about four.
To know whether that is enough took an attacker that could be believed when it finds nothing. [The figures](../docs/privacy-results.md) are in the docs.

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

We expected consumption to hold at every size. In the closed loop at 200 homes it gives up 5.9 points in a week, on top of the ledger's 4.9; at 1,000 homes, 1.9; at 3,000, 0.6.
The steady town at 200 is on the line, at 1.0. Our reading is that a difference between two prices is free of the base loads' noise, so it shows who has a battery, a car or a heat pump,
and in the closed loop those are most of a home's power.

Could the search open differently? One that never missed, and opened only the record's own two prices, still gave 3.5 (against 6.4 on the same six fleets). So no search meets the promise there.
The record carries those two totals, so a reader of the ledger who knows the generators' bids has that much too. The baseline is not given them, which would have hidden the loss.
What would help is fewer absences, or a left-out list that does not name homes. Neither was tried.

## Transcripts

A fleet under 5,000 sums 1,924 columns, or 450 kB a home. Transcripts keep about 128 of them, evenly spread, which takes 30 kB. The recorder can't know the price beforehand,
so the attacks on messages take their targets at the nearest kept prices. They always have the auditor's keys: an attacker without them only has one more mask to get through.
The attacks between passes and between intervals are gone, since the regression takes in both.
