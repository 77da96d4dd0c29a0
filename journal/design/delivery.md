# Delivering a record in one far trip

## The problem

Of 400,000 homes, 8,000 are 0.3 s away. With 1% of messages lost, 80 of them lose the record in every interval, and a repeat that waits for
their silence comes too late. The rule for repeats had a third, a spread, a rush, a crowd and a queue, with five constants of its own.

## The options

`python -m benchmarks.clearing.delivery 480` plays the product's `Delivery` in virtual time, for three fleets of 160 cells. Its homes
are a model. CPU is that of `Delivery` alone, on a busy machine.

| | last act in each fleet | `Commit`s a home | CPU a home |
|---|---|---|---|
| before | 0.46, 0.75, 0.75 s | 1.10 | 10 to 11 µs |
| the new rule for repeats alone, with three copies | 0.41, 0.41, 0.41 s | 1.36 | 8 µs |
| and two copies at once to far homes and slow disks | 0.30, 0.30, 1.05 s | 1.09 | 7 µs |
| **and four** | **0.31, 0.31, 0.31 s** | 1.15 | 6 to 7 µs |
| before, if each message takes 0.1 ms to send and not 0.02 | 0.67, 0.96, 0.96 s | 1.09 | |
| after, likewise | 0.38, 0.38, 0.38 s | 1.15 | |

Three copies would all be lost to some far home once in 125 intervals, which is about the slowest 1%. So there are four.
A slow disk is treated as a far home is, since its answer also comes too late to tell of a loss. Without that it drew a dozen repeats.

The rule for the rest is now one: they are late once seven eighths have answered, and a quarter of that time more has passed.
A larger crowd waits for a second of silence, and gets single copies. That is slower than before when over an eighth of a cell has
just died and another home loses its record, which then takes a second.

While answers come in, a cell does not count its health or its hosts' clocks, or look at the hosts that are in time. It cuts one excerpt for
the whole cell, and keeps it for the repeats. Each `Commit` still has its own host's life and clock, so each is encoded by itself.

**Not measured:** lost TCP packets. Copies on one connection wait behind a lost one, so there they can only hasten its retransmission.

## One ratio a home

Each home passed the ratio to three neighbours, from eight first hosts. Passing it to one leaves a ring, which the first dead home breaks.

| option | messages a home | |
|---|---|---|
| three neighbours | 3 | hardly any home has to ask |
| two | 2 | not built |
| the cell tells every root, and roots their children | 1 | not built: a quarter of the homes would have it from the cell, and old hosts don't pass it that way |
| **one neighbour, and the cell starts the ring again at every eighth home, and behind each that has not answered** | 1.125 | chosen |

By arithmetic, 1% of loss leaves about 4% of homes to ask their cell, which they do after 2 s and 1 ms for each host of the cell.
So all still work out the price. With intervals back to back, a few whose ask is lost as well may be overtaken by the next record.
