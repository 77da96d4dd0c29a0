# Hard markets, now that a second pass costs seconds

## The problem

Since [the rule of doubt](doubt.md), each pass waits for the homes that have just died. So a window that misses costs more than it did, and the inelastic market already took 15.5 s for a goal of 8.
[The look](the-look.md) had been tried only on fleets whose cells are alike.

`benchmarks.clearing.drawn_markets` draws markets of random kinds: four curves, three sizes of home, and homes and cells that differ by a random factor. Supply, demand and either side's prices jump at random.
It counts on plain sums, so the counts are the same on any machine. The rows of 50,000 and 400,000 homes have 120 and 30 markets of 24 intervals, from seed 1000. The constants were chosen on the seeds under 120.

| homes | mean passes: before | after | mean prices summed: before | after |
|---|---|---|---|---|
| 10,000, which have no look (120 markets of 12 intervals, from seed 0) | 1.81 | the same | 633 | the same |
| 50,000 | 1.07, and 3 at most | 1.01, and 2 at most | 622 | 717 |
| of those, with cells that differ by 30% | 1.14 | 1.02 | 657 | 832 |
| of those, inelastic | 1.20 | 1.03 | 1,017 | 1,217 |
| 400,000 | 1.03 | 1.01 | 394 | 426 |

So there were two troubles. Looks miss if the sample is unlike the fleet, and ladders are long if the curve is flat beside the blur.

## Looks that miss

The margin allowed only for the blur. But the pass reads its window's ends again, so each interval shows how far its look was off.
These are from a quicker model of the same markets at 50,000 homes, of which half were made even. Each cell has the share of intervals that were summed twice, and the mean prices.

| margin | even fleets | uneven fleets |
|---|---|---|
| the blur alone, as before | 0.2%, 570 | 7.9%, 533 |
| and the errors' variance, less the blur's | 0.0%, 602 | 1.0%, 685 |
| and 1.5 times the largest error beyond the blur | 0.1%, 579 | 1.1%, 679 |
| **and the root mean square of the errors beyond the blur** | 0.2%, 573 | 1.2%, 683 |

**Wrong guess: the variance.** It is the textbook estimate, but a window's ends are chosen because their blur was extreme. On a flat curve it took that for an error, and made the inelastic market's ladders
a quarter longer at 400,000 homes. The blur has a hard bound, so what exceeds it is surely the sample's. With the largest error, one bad look would widen every window for four hours.
A fixed margin in proportion to demand was not built, since even fleets would pay for it in every interval.

The sample markets keep their ladders: 60 prices with jumps at 400,000 homes, and 776 if inelastic, both before and after. A new leader starts with no errors, so its first miss is not spared.

**A look also missed after every outage.** It stood for as many homes as the last record had, though 40% more might be back. It now compares the drawn cells with the same cells in that record.
Comparing them with their enrolled homes would be wrong while whole cells are away. It only ever scales up, since a look that lacks homes can't tell the absent from the far.

## Long ladders

At 50,000 homes the inelastic market's whole supply curve, from a price of 2 to the cap, spans about as much as a look's blur. So a look shows little more than that the price is positive.

| option | prices in the flat markets | verdict |
|---|---|---|
| Pool neighbouring readings, since the curve only falls | 8% to 16% fewer, with as few misses | [Built](../../benchmarks/alternatives/pool_the_readings_of_a_look.patch). That is worth about 0.15 s, by the costs below, for twenty lines |
| A margin of 0.8 blurs for 0.9 | 5% to 16% fewer | The even fleets missed about 1.5 times as often |
| Weigh the sample lightly, which blurs the generators less, and take the homes' total from the last record | about 800 for 1,260, by an estimate | Not built. It misses whenever the homes respond or their load jumps, and a first interval has no last record |
| A coarse pass over the whole fleet, and then 400 prices | | Not built. It pays the waits twice |

So the ladder stays, and we looked at what its prices cost. `field --swarm --homes 5000 --market inelastic` ran with a window forced to 1,260 prices, on three cores of a machine with a load of 150.
**No one cost is large.** In a pass a home cost its broker 0.9 ms, its concentrator 0.6, the auditor 0.3 and the load generator 0.3. Checking proofs took 7% of the concentrator's samples. The rest of the extra is moving 60 kB.

One part was waste. Each check of a batch has a fixed cost, and a batch of 900 kB has few long proofs. A cell now checks its waiting batches together, up to 128 hosts.

| µs of CPU for each proof | a batch at a time | together |
|---|---|---|
| a home, at 1,260 prices | 158 | 94 |
| a host of 50 homes, on the whole grid | 715 | 204 |

On real processes, 5,000 homes in ten cells then ran with the standard faults on three cores of a busy machine. The size rule for looks was switched off, and the blur was scaled to act as it does at 50,000.
Every interval had one look and one pass, and `check` found only that so small a fleet may not look. These are single runs at ef541bf7, in which the waits for dead homes took most of the time.

| market | prices | seconds of the pass, after the first interval | the median interval | the first |
|---|---|---|---|---|
| with jumps | 132 to 169 | 6.6 to 7.4 | 10.2 | 19.2 |
| inelastic | 1,291 to 1,411 | 7.5 to 8.2 | 11.3 | 25.2 |

## The look's own time

It took 1.05 to 1.25 s at 400,000 homes, and seven eighths of its bids were in after 0.58 s. The leader already goes on with three quarters of the homes, and makes two requests.
Ending a cell's look at seven eighths would let the operator and the auditor together read the other eighth. A pass that starts at the gate helps only when the price has not jumped, and the slowest intervals are those in which it has.
[Both were weighed before](the-look.md#can-it-be-shorter-still), and we found nothing new on the leader's side.

## What stands in the way

- **The inelastic market still sums about 1,260 prices** at 50,000 homes, and 780 at 400,000. Fewer would need a smaller blur, which shows more of each home.
- Each price costs a home 41 bytes: 16 in its proof, 16 in its row, and 9 in the ladder that it is sent. Sending the ladder as runs of the grid would save a fifth, but needs a new format.
- The auditor still checks one batch at a time. Its workers share that cost.
- A fleet under 50,000 homes on hosts of their own has no look, so a jump costs it two passes.
