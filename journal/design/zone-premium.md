# Relief for one substation by one premium: a design that lost

The product [steers by steps](relief.md) instead.

## The problem

An operator can relieve one substation today only by moving the whole fleet's price. The plan was this: the board signs zones, the operator sets
a limit for some hours, and the substation's meter closes the loop through a premium for that zone's homes. They bid a fixed load meanwhile, since a shifted
bid would show them. The aim was a zone of 7,500 homes within 2% of a feasible limit, in three intervals.

It needs a new column in every roll, a rule at the auditor, a kind of reading and a rewriting of bids. So the loop was modelled first.

## What the model gave

`python -m benchmarks.alternatives.zone_premium FOLDER PRICES WEEK SEED`, with 7,500 homes, the weeks from 2026-02-10 and 2026-05-19, and seeds 11 and 12.
That gave 14 reliefs of three hours, each with a limit 5 to 30% under the zone's peak. Intervals count from the third.

| how the zone's price is set | over the limit by more than 2% | within 2%, while the limit binds | mean error then | worst excess |
|---|--:|--:|--:|--:|
| an oracle with no delay, as a control | 0% | 100% | 0.2% | 1% |
| an oracle, one interval late | 44% | 29% | 5.2% | 15% |
| an oracle, two late | 50% | 17% | 8.0% | 24% |
| the same, aiming 10% under | 22% | 20% | 5.5% | 14% |
| the meter, by an integral rule | 50% | 22% | 7.5% | 22% |
| the same, aiming 10% under | 14% | 16% | 7.1% | 11% |

An oracle has the exact price that would have met the limit in an earlier interval. Two late is what the product allows: a reading reaches the next record, and
homes read that for the bid after it. One late would need the premium in the pass's announcement, after bids are frozen.

The limits are feasible, and the zone's size is not the trouble: the control holds them. The delay is. In a heavy hour the zone's load can fall by a tenth for each unit of
price, and devices that are held back bid higher in every interval. So the price that was right is wrong five minutes later, mostly on the low side.

## What else was tried

These were on 750 homes, five reliefs, and the weeks from 2026-01-15 and 2026-04-27, where the integral rule's gain was chosen.

- Gains of 0.05, 0.1, 0.2 and 0.4 spreads for each limit's worth of error: mean errors of 9, 6, 8 and 28%. The last oscillates.
- A cap on each home's devices in place of a price: 31% of binding intervals were within 2%, and 36% with an oracle two late.
- The whole premium throughout. It overshoots by far at first, and spends the batteries: by the end the load was often above that of no relief.

## What might work

No rule that extrapolates the price's drift was tried, and the oracles don't bound one. But the control shows what does work: finding the zone's price within the interval,
from its own bids. That opens a total for the zone alone, which the auditor's rules forbid, so it needs a privacy design of its own.
What was built instead sends a quantity, and needs no such total.
