# Relief for one substation, by steps

## The problem

An operator could relieve one substation only by moving the whole fleet's price. The aim was 7,500 homes within 2% of a feasible limit in three intervals,
with other homes moving by under 1%. [One premium for all its homes](zone-premium.md) was over the limit by more than 2% in half of the intervals, even with an oracle.

A reading reaches the bids two intervals later. In that time a *price* goes out of date, since the load is steep in it and devices that are held back bid ever higher.
A *quantity* does not. Load that nobody steers moved by only 0.3 to 0.8% of the limit in two intervals in winter, and by 1.6 to 3.6% at noon in spring.
So the record tells each home how far to move from where it is, as XCP's routers tell senders, and the premium only bounds what a home gives up.
A cap for each home had been tried, and failed, probably because a home under its cap can jump to it when the price falls. A step allows no jump.

## The loop

Options were tried on 750 homes, in five reliefs of the weeks from 2026-01-15 and 2026-04-27. Each row changes one thing from the first.
Intervals count from the third, and the last two columns are of those in which the limit binds.

| option | over by more than 2% | worst excess | within 2% | mean error |
|---|--:|--:|--:|--:|
| equal steps for each home's devices. 60% of homes are taken to move up, and 40% down | 1% | 4.9% | 57% | 2.9% |
| the step is of the home's whole load | 2% | 2.9% | 60% | 2.8% |
| it leaves out solar | 6% | 5.4% | 51% | 3.2% |
| it is in proportion to the home's devices | 2% | 5.4% | 60% | 2.8% |
| to what the premium would take from it | 6% | 11.8% | 59% | 3.1% |
| to how far it can still move that way | 2% | 6.3% | 35% | 4.8% |
| the load's drift is estimated, and allowed for | 20% | 31.6% | 49% | 3.6% |
| 30% are taken to move, both ways | 16% | 18.6% | 37% | 5.1% |
| 50% | 4% | 6.4% | 62% | 2.7% |
| 60% | 2% | 6.0% | 58% | 2.8% |
| 100% | 2% | 8.2% | 52% | 3.2% |
| 60%, and homes go by the lowest of the last four prices | 5% | 6.0% | 61% | 2.4% |
| **60%, and a step is kept between zero and the gap** | 2% | 6.0% | 57% | 2.8% |

Nearly all the gain is the step itself. I expected the drift's estimate to help, and it was the worst. My guess is that it took for a drift the steps that sated homes did not take.
Steps of the whole load did a little better, but the model's homes have no kettles. One would push a home up a step for good each time it boiled, so that was not taken.

The gap is taken less the step that is still on its way, which gives the poles z² = 1 − *k*, where *k* is the true share over 0.6. So it is stable even if every home moves.
The last rule gains nothing here. Without it, one reading in the wrong unit is paid back as a surge.

## What it missed

[The manual's figures](../../docs/relief.md#what-it-delivers) are from the other weeks, with 7,500 homes, on the same 14 reliefs as the premium's.
Intervals over the limit by more than 2% fell from 50% to 0.6%, and the worst excess from 22% to 2.2%. Within 2% *either way* it is 82% in winter, and only 21% in spring.
There each rise of the price drops the load by up to a fifth, and it comes back slowly, probably since few homes are held back at a time. A gain that adapts might mend that.
It was not tried: erring low harms no substation, and any higher gain passed the limit.

Other homes move only while the fleet's ramp limit or target binds, when they take up what the substation sheds. That stayed under 1% in winter, and in 98% of spring's intervals.

## The gain up and down

One share of 0.6 for both ways [let a substation reach 150%](../bugs/SC2-a-relief-overshoots.md) when every home took a step up, and was slow when only a fifth took one down.
No measurement can make a higher gain up safe: few homes want more while the price is high, and all do once it falls. So a step up hands out only the room, and 1% more.
Down, the share is fitted to the last hour's steps, and taken at 0.7 of that, since homes run out. These are 750 homes, in the two weeks above, with seed 1:

| | over by more than 2% | worst excess | within 2% | mean error |
|---|--:|--:|--:|--:|
| winter, before | 0 | 1.1% | 62% | 2.5% |
| winter, now | 0 | 1.2% | 58% | 2.9% |
| spring, before | 5.9% | 6.0% | 48% | 3.2% |
| spring, now | 2.9% | 5.7% | 44% | 4.3% |

So it is over half as often in spring, and further under. With the manual's 7,500 homes, the intervals within 2% fell from 82 to 77% in winter, and from 21 to 13% in spring. The hope that an adaptive gain would bring it nearer to the limit was wrong.

## Privacy

A bid that is shifted by the premium responds where nobody else's does: with the rest of the substation left out, every flexible home was alone at some price.
So the homes bid a fixed load. The design said for 12 hours after the relief, from a model in which the substation was 30% of the town and so moved its price.
With a tenth of 30,000 homes, **12 hours failed:** 30% were still alone at the worst time of day. A test of one time of day had passed.

| the relief starts at | alone after 12 hours | 14 | 16 to 36 |
|---|--:|--:|--:|
| 15:00 | 27% | 25% | 0 |
| 18:00 | 18% | 0 | 0 |
| six other times | 0.2% at most | 0 | 0 |

That is with 6,000 homes. They were all batteries, which the premium had emptied, and it was the same with ordinary bids after the relief. They catch up only in the cheap hours,
so the time is now a whole day. On real prices, with 3,000 homes and eight starts, at most 1.8% were alone from 12 to 36 hours after, against 0.4% before.

| rule | why |
|---|---|
| One substation at a time, with a tenth of the homes at most | Fixed loads hide nobody. The board checks the sizes once, so the auditor needs no census |
| A host that lacked the last record sits out, whatever it bid | If only those with a responsive bid did, the operator could ask whether a car is plugged in |
| A list of its own in the record, sharing only the month's count with events | An event changes the forecast, sets a guard and earns credit, and 0.3.1's homes would take it for theirs |
| The reading is in the record, to three digits | The step shows it anyway |

The threat model's figures for the substation's meter are from the design's model, with a premium. They were not worked out again for steps.

## Its cost

With no relief listed, a home tests one empty list at its gate, and no message changes. In a relief, one home's rewriting takes 1.1 ms of CPU, twice, on its own box.
