# The price search: scout under noise, then total exactly once

## The problem

Two exact totals over almost the same homes give away the difference. And every probe costs: at 400,000 homes, 29 ms and 0.2 kB a home, beside
0.33 s for a pass of any width (from the coordinator's log of its waits). The range from floor to cap is 1,921 brackets wide.

## The design

We rejected trying an exact ladder around the last price first. It would save a pass on calm days, but every miss would be a second exact total. So
the search always scouts, with noise that never cancels, until one exact ladder can cover four standard deviations of that noise and the
drift from further crashes. `benchmarks/clearing/ladder.py` plays a day of searches without the cluster; two intervals in three there are price jumps. In its
thousands of searches at each size, none needed a second exact pass.

## What we tried

Probes in all passes of an interval, mean / 99th percentile:

| version | 50,000 homes | 400,000 homes | worst on the cluster, 400,000 homes |
|---|---|---|---|
| first: 20 probes at growing distances, and stop scouting when it fails to halve the range | one ladder of about 760 after a jump | | 5.1 to 5.3 s |
| never stop after a scout that was bunched around a guess | 71 / 108 | 65 / 90 | not run |
| stop only when the noise, not the spacing, limits the range; go exact sooner | 69 / 123 | 62 / 98 | 4.1 to 5.1 s |
| far probes evenly spaced, so that no jump lands in a huge gap | 61 / 83 | 54 / 65 | 3.2 to 3.3 s |
| a grid search over the spacings, on three other fleets | 58 / 78 | 48 / 55 | see [performance](../docs/performance.md) |

The first row's cluster figure is also without the C module and suspicion; the fourth includes sending in pieces, which gained little.
Lowering the margin from 4 to 3.5 standard deviations saved about one probe in seventy at 50,000 homes, so we kept 4.

## Wrong guesses

- "Stop scouting when it fails to halve the range." A jump from -44 to 70 landed in a gap of just over half the range. The search gave up, and the
  `baseline` commit took 68 to 103 s and 17 GB for that interval. The median had hidden it; only the benchmark with jumps showed it.
- Probes at growing distances suit a guess that is nearly right. But the slowest 1% are the intervals in which it is not.
- We probed the cap from above by adding a few units in the last place. On a ramp a billionth wide at the cap, that sized a shortage at 2.86 kW for
  3.43 kW (simulator seed 261). A probe beyond a limit now *means* the limit seen from outside.
- Shifting each pass's rungs by multiples of the golden ratio seemed sure to keep them apart. But shifts add up, so pass 3 landed on pass 1's rungs
  after pass 2 had narrowed the range, and hosts rightly refused it.

## Flat curves

Running unfamiliar markets on real processes showed two faults that realistic fleets never met. Where the whole curve lies within the noise (nearly inelastic demand, or a wide range
of optimal prices), the search repeated one scout until it ran out of passes. With that stopped, it took one ladder of up to 1,900 probes: 13.5 GB at only 20,000 homes.

We tried the remedies on 240 flat curves, half with churn, with the search alone. Times are estimated from the cost of a probe and a pass, as mean / worst:

| remedy | 20,000 homes | 50,000 | 400,000 |
|---|---|---|---|
| none: up to 38 million cells a pass | 2.1 / 3.0 s | 4.2 / 24.6 s | 8.1 / 46 s |
| a coarse exact ladder first, within 8 million cells | 1.3 / 12.3 s, and some never finished | 1.7 / 11.5 s | 7.5 / 39 s |
| and a second ladder as long as can be afforded | 1.4 / 16.1 s, the same | 1.8 / 7.3 s | 7.9 / 24 s |
| and, after a miss, shift the coarse curve and aim again, without scouting | 1.3 / 3.2 s | 1.6 / 4.1 s | 7.1 / 15.3 s |
| and no new bench of homes unless it is needed (at best: never) | 1.1 / 2.6 s | 1.4 / 2.9 s | 6.7 / 12.4 s |

A shorter ladder alone made the tail worse. On a flat curve, the homes benched to cover a second total move the price by more than a short ladder spans, and scouting again can't see through
the noise. Fleets under 4,000 homes, which can't bench, still get their one long ladder. Drawing the bench only when needed had a flaw that an independent test found: a home that answered the
roll and then sat out made every retry differ by one, and none drew a bench. A refused total now forces one.

## What is left

Small fleets have too little demand to see through the noise, so their exact ladders are long: up to 800 probes at 1,000 homes. That costs bytes, and it
is the root of the small-fleet exposure in [the threat model](../docs/threat-model.md). Scouting totals need only kW, so two probes could share a 64-bit
column, which should save a quarter of all bytes. That is untried.
