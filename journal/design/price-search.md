# The price search: short ladders, and few openings

> **Superseded** by [one-exact-set.md](one-exact-set.md).

## The problem

The grid has 1,924 prices, or *cells*, and the answer is two neighbours. Three things are scarce.

- **Time.** At 400,000 homes a pass costs 0.33 s and 0.029 s a column, with three more columns than probes. With 0.01 s an opening and 0.6 s an interval,
  that is the *cost model*, and all seconds here are by it, whatever the fleet's size. Memory allows about 25 million homes times probes.
- **Sets.** Homes drop out all the time, so each pass needs a new set. The auditor allows one under 5,000 homes, two to 10,000, three to 150,000 and nine at 400,000.
- **Openings.** There are 24, and each leaks a little. To run out of them, or of sets, makes the interval stale.

## The design

| sets | first ladder | then |
|---|---|---|
| one | the whole grid | |
| two | 64 cells around the last price, and both ends | the whole grid |
| three or four | 8 cells, and 40 or 48 steps across the grid | every cell of one step. A last ladder is kept in hand: 640 probes if memory allows, and more after one has been dropped |
| more | 2 cells, and 12 steps | 14 steps across one of those, then every cell of one of these |

`forecast.py` aims each later ladder: it pieces the curve together from the totals opened so far, and shifts it by the homes that have gone.
`crossing.py` opens by interpolation, but never takes more than two openings over bisection. No answer rests on either guess.
A fleet with one set starts from the last record's slope, and may take six over while the price seems near, [for privacy](slow-attacks.md#openings-that-tell-less).

## What it costs

`python -m benchmarks.clearing.ladder`: a day of plain sums under the auditor's real rules, on a fleet that was not used for tuning (three hours of it at 2,000,000 homes).
With 2% churn, as mean / 99th percentile:

| homes | calm: probes | openings | with jumps: probes | openings | seconds | inelastic: seconds |
|---|---|---|---|---|---|---|
| 3,000 | 1,924 | 3.2 / 9 | 1,924 | 9.1 / 13 | | |
| 5,000 | 106 / 1,990 | 3.9 / 9 | 1,389 / 1,990 | 10.1 / 16 | | |
| 10,000 | 66 / 110 | 4.0 / 9 | 96 / 113 | 8.1 / 14 | 4.2 / 4.8 | 9.5 / 25 |
| 50,000 | 66 / 111 | 4.0 / 10 | 95 / 113 | 8.4 / 15 | 4.2 / 4.8 | 9.4 / 21 |
| 100,000 | 68 / 119 | 3.9 / 10 | 102 / 121 | 8.4 / 15 | 4.4 / 5.1 | 9.5 / 16 |
| 400,000 | 38 / 47 | 6.0 / 10 | 44 / 49 | 9.6 / 15 | 3.2 / 3.4 | 3.7 / 4.0 |
| 2,000,000 | 41 / 47 | 6.4 / 10 | 44 / 47 | 9.9 / 15 | 3.2 / 3.3 | 3.6 / 3.7 |

Real processes agreed on the counts: 48 probes and then 60 to 63 at 50,000 homes, and 44 to 46 in three passes at 400,000.

Each market was also cleared with no churn, with 10%, with a host lost or back between passes, and with a tenth of the generators lost. Of 22,680 intervals each:

| market | stale | when |
|---|---|---|
| calm, and with jumps | 0 | |
| inelastic | 36 | only with 10% churn (20), or a tenth of supply lost in mid-search (16). Either moves the price by hundreds of cells |
| stairs: homes ignore the price, and supply has gaps of up to 800 cells | 9 | a change of set carries the price across a gap, late in the search |

## How the widths were chosen

On two other fleets, with a faster model of churn, one choice at a time. So the figures differ a little from those above.

| choice | tried | result |
|---|---|---|
| cells at the last price, 400,000 homes | 1, **2**, 4, 8 | 99th percentile 3.32, 3.36, 3.42, 3.53 s; calm mean 3.19, 2.88, 2.66, 2.23 s |
| steps in the first ladder | 8, 10, **12** | 3.46, 3.38, 3.36 s. Ladders of 7 steps took 3.58 s, and one more opening |
| steps in the second | 11, **14**, 17 | 3.36, 3.36, 3.38 s |
| margin, in cells | 0, **1**, 2 | 3.31, 3.36, 3.42 s; with none, one home can cost a pass |
| cells at the last price, three sets | 2, **8**, 16, 32 | 4.84, 4.99, 5.23, 5.70 s; calm passes 1.81, 1.33, 1.10, 1.02 |
| steps, three sets | 30, **40**, 56 | 5.40, 5.23, 5.32 s |
| cells at the last price, two sets | 32, **64**, 96, 128 | calm mean probes 81, 86, 118, 150 |
| four sets: short ladders, or **long** | | 4.0 or 4.7 s, but 17.2 or 9.4 s if inelastic |
| between two totals: bisect, or interpolate in price, or **in cells** | | 10.1, 10.0, 9.5 openings with jumps at 3,000 homes; 11.0, 8.0, 6.3 if inelastic |
| openings over bisection | 1, **2**, 3 | calm mean 4.9, 3.9, 3.6. With 3, the inelastic market ran out 40 times as often on losing supply |
| a ladder aimed ahead of drift | 24, **30**, 40, 50 probes | inelastic mean 3.9, 3.95, 4.1, 4.3 s, if passes vary in length by 12% |
| the last ladder at 10,000 homes | whole grid, **640** | inelastic 99th percentile 62, 25 s, and stale about as seldom |
| cells beyond a miss | 4, 12, 24, **36** | stale 309, 250, 151, 24 times in 2,304: inelastic, supply lost, 200,000 homes |

## Wrong guesses

- "In an inelastic market, cover all the drift with the longest ladder." A long pass gives more homes time to drop out, so the price outran it: 6.0 s on average.
  Thirty probes, aimed at where the price will be, take 3.7 s. If the churn stops early they miss, and the interval takes about 5.7 s.
- "Drop any ladder that the turnout shows to be badly aimed." Even a miss shows where to look, for one or two openings. Only the last set is worth sparing.
- "Keep openings for later passes by bisecting." Bisection takes six openings to show that a ladder of 62 has missed, and a guess takes one or two.
- "After a miss, follow the slope just seen." Between two generators' steps it is flat, so the search went back to the whole grid and ran out of openings.
  But following the earlier curve for ever crawled across wide gaps. Now that is given up at the second miss in a row.
- Guarding interpolation against steps, as the Illinois method does, saved at most 0.4 openings. We left it out.

## Round one: scouting under noise

Before there was an auditor, homes added noise that never cancelled to every pass but the last, and the search scouted until one exact ladder could cover four standard
deviations. It took 48 / 55 probes at 400,000 homes and 58 / 78 at 50,000, where the limit of three sets now costs more. It could not see through its own noise on a flat curve:
an inelastic market took 10.3 s and five passes. Two lessons stand.

- Probes at growing distances suit a guess that is nearly right. But the slowest 1% are the intervals in which it is not, so far probes are evenly spaced.
  The first version gave up scouting after one such jump, and took 68 to 103 s and 17 GB. The median had hidden it.
- We probed the cap from above by adding a few units in the last place. On a ramp a billionth wide at the cap, that sized a shortage at 2.86 kW for
  3.43 kW. A probe beyond a limit now *means* the limit seen from outside.

## What is left

A fleet under 5,000 homes sums the whole grid in every interval. We found no way round that within the rules: nothing is known of the price until a column is opened, that fixes
the only set, and a second pass could use it again only if not one home had dropped out. Narrower columns would help every fleet, and are untried.
