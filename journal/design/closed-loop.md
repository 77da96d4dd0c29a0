# The first runs of the closed loop

> **Superseded in part** by [the manual's figures](../../docs/closed-loop.md). These are of 30d26e8 and other commits that are not in the repository, from before [limits won against a departure](limits-and-measured-bids.md).

Setpoints move battery charge, room temperature and car charge, and those move the next bids. This page shows what that loop does
in a town with its own generators, and then on a distribution grid that buys wholesale. Both are models, so their savings are no forecast.
Costs are in the currency of the prices, which are per MWh.

## A day in a town with its own generators

    .venv/bin/python -m benchmarks.closed_loop

![Load, price, devices, battery charge and room temperature over the day](../../docs/img/closed-loop.png)

- **The peak is 44% lower than for the same homes uncoordinated, but only because this town's price rises with its own load.**
  On wholesale prices the same devices *raise* the peak, unless there is a target: see [the week](#a-winter-week-on-a-simbench-grid).
- Generation costs 25% less, or 23% once the storage that the day used up is paid for. Rooms are 0.4 °C cooler, within their bands.
- No physical limit was broken, all 1,511 cars were ready on time, and every interval was fresh.
- The price does not oscillate: it never moved by over 5 per MWh and straight back (a reversal).

| [raw](../../benchmarks/results/closed-loop.txt) | hushgrid | uncoordinated | central solver | posted price |
| --- | ---: | ---: | ---: | ---: |
| cost of generation | 3,817 | 5,065 | 3,816 | 6,739 |
| paid by homes | 5,959 | 9,044 | 5,955 | 239,876 |
| peak, kW | 5,749 | 10,309 | 5,764 | 18,187 |
| price reversals | 0 | 2 | 0 | 88 |
| storage gained, kWh | -1,915 | 2 | -1,948 | -3,695 |

| column | who decides |
|---|---|
| hushgrid | The real cluster: 8 host processes, a coordinator and an auditor, with no injected faults. Each host simulates only its own homes, from the setpoints that it derives from committed records |
| uncoordinated | Cars charge on arrival, thermostats hold the middle of the band, and batteries serve their own home. Generators are still dispatched at least cost |
| central solver | The same bids as hushgrid, solved in one process |
| posted price | The same curves, but devices react to the last price instead of bidding. [This is what oscillates](herding.md) |

The town has 5,000 homes and 60 generators. Of the homes, 1,940 have solar, 1,003 a battery, 2,271 a heat pump and 1,511 a car. The day is cool (2 to 10 °C) and mostly sunny,
and follows two like days. The bids come from the models that `hushgrid home` uses. The physics, in `benchmarks/closed_loop/plant.py`, is written apart from them and clamps nothing.

**What planning saves.** Bids without [a forecast](../../docs/home.md#the-outlook) cost 13% more than perfect foresight. With one from past days only, planning closes 51% of that gap over days 2 to 8:
10% on the second day, and 67% on the eighth. No day's peak is higher. Three towns of 1,500 homes close 53 to 54%. Part of the gain is from rooms 0.7 °C cooler, and every day has the same weather.

## A winter week on a SimBench grid

    .venv/bin/pip install -e '.[simbench]'
    .venv/bin/python -m benchmarks.closed_loop.week --out out/week

SimBench's semi-urban grid of 2034 has 7,486 homes, which get the town's devices, and businesses outside the market. The homes buy through [the grid connection](../../docs/grid.md), and 2% are left out of each interval.
Wholesale prices are made up, with cheap nights, and are known a day ahead. Pandapower's power flow gives the meter's reading. A central solver gives the price, except in the last row.

| [raw](../../benchmarks/results/winter-week.jsonl) | highest 15 minutes, MW | wholesale cost | worst transformer | transformers over 100% |
|---|---:|---:|---:|---:|
| uncoordinated | 17.52 | 179,832 | 81% | 0 |
| bidding, with no target and no envelopes | **24.10** | 132,856 | **126%** | 13 |
| with [envelopes](../../docs/enrolment.md#envelopes-and-the-fee) | 21.17 | 134,161 | 77% | 0 |
| with a target of 13.8 MW | 13.99 | 139,979 | 73% | 0 |
| with both | 13.98 | 139,567 | 67% | 0 |
| with both, and no forecast | 13.92 | 148,280 | 64% | 0 |
| with both, one day on the real cluster | 13.95 | | 66% | 0 |

The plans were tuned on that grid. Two others, each with another seed, were not used for tuning. No car was late in any run. Misses are in bold.

| | our aim | semi-urban | urban | rural |
|---|---|---:|---:|---:|
| metered import off its schedule, mean, % of demand | 1 | 0.52 | 0.50 | 0.73 |
| the same, 99th percentile | 3 | 2.2 | 2.2 | **3.3** |
| worst 15 minutes over a target of two thirds of the peak, % | 1 | **1.3** | **1.5** | **5.9** |
| transformers over 100% with no target, without and with envelopes | none with | 13, 0 | 0, 0 | 6, 0 |
| what envelopes then add to the cost, % | 1 | 0.98 | 0.06 | **3.0** |
| with a fee of 150: mean gain in 30 days of a home with a battery and solar | above 0 | 20 | 20 | 25 |
| flexible homes that lose more than 5, % | 2 | 0.2 | 0.03 | 1.0 |

A gain is against the same home on its own defaults, at the same prices. Homes with a battery, solar and nothing else gain 5 to 7. The worst loss is 78. With a target, envelopes add 0.4% on the rural grid.

- **Set `target_kw` 1 to 2% under the figure that you must keep.** The residual is an interval old, so a rising load passes the target. With 1% in hand, the semi-urban week was 0.3% over.
- **Day-ahead prices know nothing of a tight target.** On the rural grid, batteries ran flat in the dearest hour, just before the target needed them.
- SimBench's households share five profiles, so we gave each load one of eight winter weeks. Left in step, they are 4.1% off at the 99th percentile, and 2.1% over the target.

[The journal](planning.md) has the causes, and the cures that we tried.

## Batteries with modes, water heaters and cooling

These runs are later than those above, and from before `charge_kw`. Their commit was not recorded.

`python -m benchmarks.devices.fleet semiurb 1 flat`, and `hourly`, call a three-hour event with six hours' notice and a cap of 0. These are single runs, on one grid with envelopes.

| batteries have | flat prices: mean cut | hourly prices: mean cut | hourly prices: mean import in the event |
|---|---|---|---|
| setpoints | 5.39 MW | 0.86 MW | 4.67 MW |
| four modes | 5.19 MW, or 96% | 0.97 MW | 6.15 MW |
| no `discharge` | 3.50 MW, or 65% | not run | not run |

With flat prices, each cut is from the first fleet's day with no event. With hourly prices it is from the fleet's own.
Batteries then serve the evening peak anyway, and **those with modes leave 1.5 MW more import, with an event or without.**

One battery follows a day's setpoints within 0.6% of the energy in each direction, or 3.2% if they fall anywhere between its modes. By the single interval its errors add up to 7%, or 18%.
In `python -m benchmarks.devices.summer`, 2,000 homes with cooling and a tank go through a week of up to 38 °C under four kinds of prices. None passes a limit.
