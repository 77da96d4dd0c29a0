# Checking a run from outside

Figures are from one 32-core machine that was doing other work, and each is a single run.

## A solver that gives a range

A checker can't compare against "the" price. With fixed loads and offer bands, the total is often exactly zero
over a range of prices, and any of them is right. So the central solver returns both ends. It bisects the
prices at which a row bends, and gets the upper end from the same code on the mirrored market.

"Exactly zero" needs care: loads of 0.1 and 0.2 kW against 0.3 kW of supply leave a shortage of 6e-17 kW in
floats. A total counts as zero within 16 machine epsilons of the gross power. A fixed epsilon would be too
coarse for sub-watt loads or too fine for a gigawatt fleet. The tests compare with exact fractions on markets
made of tenths.

The judge adds 1e-7 kW for each participant when it tests a price, because that is the resolution of a bid in
the protocol. It adds nothing when it tests a shortage. A market within that sliver of balance may be cleared
or refused, but a refusal must be true.

**A wrong guess.** The first dispatch interpolated from just below the lowest optimal price to just above the
highest, on the reasoning that nothing moves in between. But a step can sit at either end, and then both were
shared out together. It balanced, so the solver's own invariant held. The judge caught it, in 2 of 1,000 random
runs, as setpoints that their devices would not choose. Dispatch now works at one price.

## Pro rata, from sums alone

A device's journal holds one number, though the device may have several rows that move within the price
tolerance. So each tied step gets a range of shares that it may have given up, and the ranges at one price must
overlap. For a device whose only moving row is that step, the range is a point.

## A market that does nothing breaks no safety rule

Outside testers passed two worthless runs through `check`. In one, no device ever acted. In the other, every interval was
stale. The judge asked only whether what happened was right, and holding is always right. It noted both, and exited 0.

Now doing nothing needs a cause, and a cause is a line of `faults.jsonl`. The question was which lines count.

- *Any fault in that interval* excuses everything, because the standard faults crash some homes in every interval.
- *A list of acceptable reasons* lets the product excuse itself: it writes the reason.
- So a fault that names agents excuses only those agents, and only one that names none (a server's) excuses the interval.
- That went too far. Simulated fleets have no `min_share`, and seeds 3040, 4063 and 4172 refused with 8 of 60 or 1 of 12 homes healthy. That is right: a home whose
  neighbours are down can't be hidden. It needs two of its twelve, and with half of them gone 0.3% of homes have fewer, which is more than a pass may lose.
- *Any interval with under half of the agents healthy* was the first excuse for that, and too wide. It passed any reason, a shortage made by leaving out healthy
  generators, and a fleet with all its homes up and most of its many generators down. Now most of the homes must be gone too, and the record must say `too_little_cover`,
  `too_few_homes` or `deadline` (seed 3040 repeats its pass for want of cover until time runs out). So from a `min_share` of a half up it excuses nothing new.

Trying to fool the new rules found four more ways: call a shortage `deadline`; make a true shortage by leaving out healthy generators;
leave out one generator for ever, since only homes were counted; and hide a missed deadline by naming a later gate. Each has a test.

A dead broker used to excuse a host until the host's log said that it had moved, so one that never moved was excused for ever. The excuse now
ends 15 s after there is a broker to move to. We still read the log, but only to shorten that: without it, every host would be excused,
even those on other brokers.

The simulator uses the same judge, and its servers' faults are now noted too. It still accepts `out_of_sets`, which `hushgrid check` does not:
`simulate --seed 1094` loses an interval so, with no fault but those of hosts.

Two things still come from the product. Records' times map an outage to intervals, and a node that exits with 0 by itself looks like one that was
asked to stop.

## A fair model for Clarabel

Clarabel is also what clearing times are compared with, so a clumsy model would flatter us. Three scalings of
the same programme, at default settings:

| a row's variable | Wood and Wollenberg (9.14826) | 30,000 homes, 60,560 flexible rows |
|---|---|---|
| kW | 9.15021, "almost solved" | 21 iterations, 0.84 s |
| MW | 9.14826 | 21 iterations, 0.66 s |
| share of its swing, balance in MW | 9.14826 | 18 iterations, 0.68 s |

We kept shares. Dropping the two variables for shortage and surplus saved little (17 iterations, 0.65 s), and a
real market needs them. On 400,000 homes (1,380,150 rows, 804,325 flexible) Clarabel took 29.1 s and bisection
0.63 s. Their prices differed by 1e-6.

## Cost

Correct runs made by the central solver, with 2% of homes left out of each interval:

| run | setpoint rows | time | peak memory |
|---|---|---|---|
| 400,000 homes, 24 intervals | 29 million | 28 s | 0.9 GB |
| 5,000 homes, 3,000 intervals | 46 million | 57 s | 0.6 GB |
| up to 20 homes, in memory | | 1 ms an interval | |
