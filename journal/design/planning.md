# Plans, envelopes and the fee

A cooperative that buys wholesale needs homes that look ahead, keep within their transformer, and know the network fee. All three happen inside the home, at the gate,
so the pass knows nothing of them. [The results](../../docs/closed-loop.md) have their own page. This one has the choices and the misses.

## One forecast, from the auditor

A home that plans on its own forecast responds at its own prices, where two totals read it. So the forecast is part of [the signed outlook](outlook.md), and the fee and envelopes are in the board's directory.
Day-ahead prices go to the auditor as a file. Carrying them in the operator's records would have been less to set up, but would let the operator shape everyone's forecast to set one home apart.

We showed 20 victims each an older forecast, a forged one, an old fee and an old envelope, and told the operator which two prices to open. None took part, and none was read.
With the defence taken away, all 80 were read exactly ([raw](../../benchmarks/results/chosen-home-bids.md#other-terms)).

Plans might also spread homes out, with no trick at all. They don't: in an average hour 1.3 homes of 5,000 respond at some price where no other does, with a forecast or without.
A fee of 150 makes that 2.8, and 7 at worst. We have no cure for those few.
Plans help [a home that is kept from its setpoints](outlook.md#keeping-a-home-from-its-setpoints): after three hours 11% of such homes are alone, against 59% ([raw](../../benchmarks/results/chosen-home-bids.md#drift-with-plans)).
After half an hour the worst time of day is worse, at 33% against 15%.

## The plan

A dynamic programme over a store's levels needs a search at each step. Ours runs over 36 *worths* instead, and keeps the level at which each holds, so a step is a subtraction and a clip.
It takes the same steps whatever the readings are, so a home's timing does not follow them. It doubts each forecast price by half a spread either way, or every device would wait for the same hour.

It runs once an interval, between the gate and the home's first reply. With all 24 hours worked out in one call, a battery, a car and a heat pump together take 0.7 ms and 35 kB;
an envelope and a fee take 2.5 ms more ([raw](../../benchmarks/results/closed-loop.txt)). We did not move the plan to before the gate. That needs the next outlook early, and a cache
whose misses would show in the home's timing, all to save under a millisecond.

The plan knows nothing of the weather, or of its home's solar and load. Its constants were tuned on the town with seed 1, and on the semi-urban grid.

## The meter passes the target

On the semi-urban and urban grids the *schedule* never passes the target. The meter does, because the residual is the last interval's: businesses ramp up, and other homes are left out.
On the rural grid, roofs outside the market do the same to the error at sunrise. [Raw figures](../../benchmarks/results/winter-week.jsonl), and each interval of the main cases in `benchmarks/results/winter-week`:

| case | semi-urban: over the target, % | rural: 99th percentile error, % | rural: over the target, % | rural: share of the week over 101% of it, % |
|---|---:|---:|---:|---:|
| `both`: as built | 1.28 | 3.29 | 5.9 | 3.6 |
| `margin`: the target is set 1% lower | 0.33 | 3.24 | 6.4 | 2.1 |
| `trend`: half of the residual's last change is taken to go on | 0.85 | 2.09 | 5.9 | 2.1 |
| `premium`: the forecast adds what the target added on past days | | 3.74 | 6.4 | 2.8 |
| `all-cures` | | 2.28 | 5.4 | 0.6 |

The margin costs 0.35% and needs no code, so the docs advise it. The trend costs nothing, and would meet both aims where the schedule holds. It is not in the product, because
the residual is promised to be the last metered one, which anyone can check. SimBench's loads are also straight lines between quarter hours, which flatters a trend.

The rural schedule itself passes the target, on four evenings. Batteries empty themselves at 18:00, when wholesale is dearest and the import is well under the target, and have nothing left at 20:00.
With the premium in the forecast that happens on the first evening only, and the week costs 2.3% more. That day's mean import is 98% of the target, so it may not be feasible at all.
Whoever writes the auditor's file can add the premium. The auditor should learn it by itself, and does not yet.

## What envelopes cost

`hushgrid envelopes` assumes that every home draws its whole envelope during its street's peak of the year. That never happens, so the worst transformer reaches 77%. With no target:

| `--loading` | semi-urban: cost, % | worst transformer, % | rural: cost, % | worst transformer, % |
|---|---:|---:|---:|---:|
| 0.95, the default | 0.98 | 77 | 3.0 | 77 |
| 1.05 | 0.43 | 85 | 1.9 | 86 |
| 1.2 | | | 1.2 | 95 |

No setting that we tried met 1% on the rural grid, where half of the homes get 3.3 kW or less. The default stays, since only it is safe on every night.
Once a target spreads the load, envelopes cost nothing on the semi-urban grid and 0.4% on the rural one, but no transformer then needed them.
