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
