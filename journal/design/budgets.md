# Budgets for openings, which cost no interval

## The problem

Two attacks keep the rules of each interval, and show only over many. The auditor warned of both, and went on answering.

- Blurred totals with a home, and exact ones without it. The blurs average away.
- Exact openings that the search does not need.

An honest market does a little of each: homes crash between passes, and a search overshoots. So whatever the auditor does about them must be harmless when it is wrong.

## Options

| option | outcome |
|---|---|
| Refuse the interval | An honest market with price jumps would be stale for much of a week: see the last table |
| Keep the exposed home out for a while | It leaves out healthy homes, and an operator can expose hundreds at once |
| A blur with a lasting part, so that it can't average away | The operator learns that part from intervals in which it drops nobody. No blur can know who will be dropped after it |
| Refuse only openings that earlier ones have ruled out | Built, but alone it cures nothing: a cheat opens the same prices from the outside in |
| **Take the freedom away, and keep the answer** | Chosen |

A pass over the whole grid needs no blur. And one fixed search, outwards from the last price, finds any price of the grid within 16 openings. The auditor can check each of those without a total.
So when a budget is spent, the auditor says so in its standing, and the leader clears in that way. A cheat that lies about a sign never gets back to the price.

## Blurs

Each home may be exposed to (blur / 175 kW)² blurs a week, with three weeks' credit. That is 14 a week at 3,000 homes, and grows with the fleet.
These are the gains of `chosen.two_sets` at 3,000 homes, by how many blurs the operator gets. The judge's own noise is about half a point.

| blurs in a week | consumption | sensitivity |
|---|---|---|
| 26,208, with no budget | 6.7 | 21.9 |
| 91, our first budget | -0.1 | 1.1 |
| **52** | -0.2 | 0.7 |
| 13 | -0.1 | 1.1 |

## Exact openings

An opening is needless if it is beyond the ample count of [the warnings](auditor-warnings.md#openings), or far from the path between the last price and the new one. The budget is 72 a day, with a day's credit.
These are a week's gains at 3,000 homes, on consumption (its bound) / sensitivity, from `benchmarks.privacy.week`.

| the operator | closed loop | steady town |
|---|---|---|
| is honest | 0.1 (0.22) / 1.0 | 0.3 (0.45) / 8.7 |
| opens 16 prices, with no budget | 1.1 (1.38) / 14.0 | 0.9 (1.19) / 10.0 |
| opens 16 whenever it may | 0.1 (0.22) / 1.2 | 0.4 (0.58) / 7.4 |
| is patient, and opens all that is free | 0.7 (0.98) / 8.0 | 0.6 (0.90) / 11.9 |

So consumption now holds, if barely, and a patient cheat still gains on sensitivity. A few openings near the price are what an honest search makes too.

At first "far" was 16 cells, in any fleet. Honest markets with price jumps then had the fixed search for 53% of a week at 3,000 homes, and 77% at 200. So it now grows with the price's move,
and fleets under 1,000 homes have no such budget.

## The cost

These are the shares of an honest week that ran on the whole grid, with 2% of homes crashing in each interval (`benchmarks.privacy.budgets`). It was always for the blurs, and never for the fixed search.
Every interval had its answer.

| market | 3,000 homes | 10,000 | 45,000 |
|---|---|---|---|
| calm | 0% | 0% | 0% |
| the price jumps in four intervals of six | 84% | 7% | 0% |
| inelastic | 96% | 66% | 0% |

From 50,000 homes there are no budgets, since the whole grid could miss the deadline on an auditor's line of 100 Mbit/s.
A leader of 0.3.0 does not know of them, so its intervals are stale while one is spent. A lost log forgets what was spent.

Refusing prices that were ruled out first made `read_back_from_the_store` stale, in `tests/protocol/lies/test_faulty_memory.py`: a damaged row led the search astray, and it could not go back.
The leader now checks its rows after each opening. Any other fault in memory that turns a total's sign can still cost that interval.

On real processes, 1,200 homes with price jumps and a tenth crashing in each interval ran out of blurs after four intervals. All 80 were fresh, and passed `hushgrid check`.
