# The look: place the window first, and sum the fleet once

## The problem

Only one pass an interval may be opened exactly, so its ladder must be known to hold the price. When the price left the window, the fleet was summed again, and paid every wait twice.
On real processes at e8a9c231, with 1,600 homes and little queue, an interval of one pass took 4.45 s, and one of two took 7.38 s. In the sample market with jumps, two intervals in three need the second.
So the slowest intervals were always those, and so were the peaks of CPU and of the auditor's line.

## Options

| option | outcome |
|---|---|
| Aim by today's generators and the last interval's homes | It missed 65 of 288 intervals with jumps, and 96 if the homes' own prices jump. The slowest stay as they are |
| Sum the whole grid | No miss, but 1,926 prices for about 100, in every interval |
| Begin the whole fleet, and look at the first third of the cells to finish | Built as a rough patch, and clean. But every jump still costs two passes of CPU and of the auditor's line |
| Let the auditor search the sealed row, or tell only a window | It would see totals that it lacks today. A window needs the same blur, since the operator can move its edge with generators |
| A look with the sample's own blur | The windows are narrower, but a year adds 2.7 / 2.0 points to the patient cheat at 50,000 homes, and 1.5 / 3.5 at 400,000 |
| **A look at a tenth of the cells, with the fleet's blur** | Chosen. It adds 0.3 / 0.2 and 0.4 / 0.3 |

The points are on consumption / sensitivity, from `benchmarks.privacy.chosen`, and their noise is about 0.2. [The manual](../../docs/look.md) has the counts of passes and prices.
The first four rows are from the study that came before this work.

## Why it is safe

A cheat can have a look without the victim, beside an exact total with it, and no record shows that. It gets the victim's power plus a blur, and blurs average away.
So what counts is how many blurred totals can hold one home. The token's draw makes that 1.3 an interval, against the 13 that passes already allow. That bound holds for any sets.

- **Each cell with homes is drawn by exactly a tenth of the tokens.** The lot also rounds the count, so 21 cells give two or three. A rough patch put every cell with a generator into every look, and so its homes ten times too often.
- **Three quarters of the drawn homes must be in.** A look at the victim alone would tell as much as half the blur does.
- **There is no look under 50,000 homes.** At 10,000, looks alone would gain 7.7 / 23 in a year, so they would need a budget.
- **The auditor weighs the seals, and draws the blur afterwards.** Homes must be scaled up, and generators not. The rough patch multiplied the blurred homes by a whole number, which left the generators' sum bare modulo that number.
  Two separate answers would show the generators' curve with a tenth of the blur.
- **One look an interval** is stricter than the bound needs. It gives the seals one set and one row of salts, and a new token nothing to reset.

`dropped_often` counts a home that misses a look after it was in its last. Counting every miss would name each far home daily. A cell is drawn 29 times a day, so looks alone give at most 14 drops,
and the limit under 2% churn is about 30. **So the warning sees this attack only on top of another.**

## Requests to the auditor

Each costs 30 ms or more, which is worth about a dozen prices of the pass. A request therefore opens several prices, at equal parts of a chance that falls with the distance from the last price.
This is the market with jumps, at 50,000 homes, over 288 intervals (`benchmarks.clearing.look`, seed 11):

| at most so many requests | mean requests | prices in the pass: mean | worst |
|---|---|---|---|
| 1 | 1.0 | 299 | 932 |
| 2 | 2.0 | 131 | 413 |
| **3** | 2.7 | 114 | 411 |
| 13, one price each | 6.7 | 112 | 330 |

The leader does not ask the auditor to bear out the cells' totals, which saves another trip. A false total only misplaces the window, and the pass then finds the liar.
The pass itself needs 6.2 requests for 10.5, since it no longer places a second window.

## The margin

A reading ends the window if it clears a share of the weighed blur, and two of the fleet's blurs for the pass's proof. The same market gives:

| share | prices in the pass | intervals summed twice, of 288 |
|---|---|---|
| 0.3 | 76 | 4 |
| 0.6 | 92 | 1 |
| **0.9** | 114 | 0 |

The aim is the slowest interval, so 22 prices are cheaper than one miss. These homes are dealt to cells evenly. Cells that differ much, such as those of large hosts of one kind, may miss more often.

## What failed

- **A fixed limit of 2 s.** In the first run of 50,000 homes, on a machine with a load of 70, four looks of five ran out. Each then cost its 2 s and a second pass of 6 to 10 s.
  A look is worth most when passes are slow, so it now has half of the last clearing's time.
  In the next run, at a load of 50 to 90, six looks of seven placed the window, through jumps from 63 to 9,865 and down to −42. Those six were summed once.
  Their openings took 0.08 to 0.13 s. Their cells took 1.9 to 3.9 s, and 12 s in the first interval, against 6 to 24 s for the pass. That machine was too busy to show the gain in time.
- **Trusting a host that has just restarted.** It can't say that its disk is slow, and counted as prompt. With 2% churn and 1% slow disks, 5,000 homes hold one on average, and it takes 1.5 s. Such hosts now sit out, unless they are many.
- **Ignoring a look whose window is over half the grid.** In the inelastic market at 50,000 homes, that kept two passes in 267 of 288 intervals, with 861 prices in all. One pass of 1,258 costs the servers about the same CPU
  by their unit costs, and has one set of waits. So the rule went. The two were not timed against each other.

## Left open

- A leader that dies between the look's first opening and the start of the pass leaves no window, and its successor may need two passes. That is about 0.1 s of an interval, so nothing is saved for it.
- A fleet of one cell, such as 400,000 homes on 32 hosts, has no look. Drawing hosts in place of cells would give it one.
