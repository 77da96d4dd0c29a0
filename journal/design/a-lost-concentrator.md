# A lost or slow concentrator

## The problem

An interval in which a concentrator died took 13 to 16 s at 5,000 homes, against 5 s without. A frozen one was noticed only after 4 s.
Yet on crowded cores those 4 s were too few: a busy concentrator lost its cell in mid-pass, and that interval took 26 s in place of 10.
And [at 400,000 homes](where-the-time-goes.md) the last cell was nearly always on one of a few slow machines.

    python -m benchmarks.field --swarm --homes 5000 --intervals 4 --period-s 20 --idle-s 0 --seed 7 --kill concentrator

## Taking over a cell

A trace of the standby showed four waits, one after another. It needed 7.6 s from getting the cell to sending its plan.

| | seconds |
|---|---|
| 2,500 handshakes, at 1 ms each. Most of that is two signatures to check, one to make, and a key exchange | 2.6 |
| The far homes, which were last in that queue and had two more round trips to make | 1.3 |
| A second of quiet, in case more homes came | 1.1 |
| Exchanging seeds, and then waiting for homes that had died since their hello | 2.6 |

The rows below are cumulative. Each is one run on shared cores, so they are good to about half a second.

| | from getting the cell to its plan |
|---|---|
| before | 7.6 s |
| The cell prepares while its hosts come, and the oldest and newest hellos take turns | 5.8 s |
| The standby makes its sessions between gates (`transport/standby.py`) | 3.0 s |

Such a standby is also connected to the cell's brokers. So when a site is lost it has already left the dead one, and the homes speak to it as they arrive.
It costs each home one more session, and an answer to a knock every quarter of an hour. The protocol does not know of those sessions until the cell comes.
With no period there is no time between gates, and a standby starts cold.

What is left is a far home's three round trips, and one wait for the dead. [The manual](../../docs/performance.md#failures-of-servers) has the figures for 50,000 homes.

| what we did not build | why not |
|---|---|
| Starting the handshakes at the first doubt of a concentrator | Each false alarm would cost the standby 2.6 s of CPU in the middle of its own pass |
| Naming the standby in the beacon, so that homes call it | They would all call a dead standby at each beacon |
| A standby that prepares too | It would double the work before each gate, to save 2 s in a rare interval |

## When a concentrator counts as dead

No one limit serves both a quick fleet and a crowded one. So in a pass the leader waits three times as long as the slowest answer of this interval
and the last, and at least 1.5 s (`coordinator/silence.py`). One that was given up in error [triples the wait](overload.md#far-less-than-a-third).

The first version had only that. But when all servers suddenly lost two thirds of their cores, the *first* answers came after 1.9 to 2.9 s, and it would have given
up every one. So a wait of under 4 s now holds only while at least half of the concentrators are prompt. Between gates it is never under 4 s, since
adopting a directory is one long step.

## Slow machines

A concentrator is slow in an interval if its cells need half as long again for seven eighths of their bids as the median concentrator's, and 0.2 s more.
Later stages mostly wait for far and dead homes, and say little of the machine. After four more slow intervals than others, it gives one cell to a concentrator
that has fewer than most (`coordinator/slow_cells.py`). So one with several cells sheds them until it keeps up.

The cause may be the cell's broker or homes. So if the next concentrator is slow too, the cell goes back, and each cell has one try a day. That is why it can't flap.
A new leader forgets the tries.

That rule [moved no cell among 400,000 homes](../bugs/KN79-no-cell-left-a-slow-machine.md). So a cell now goes to any concentrator that should be a fifth quicker with it, taking time to grow with the count of cells.
With one cell each, the slow one must need 2.5 times the median. The cell goes back unless it has become a fifth quicker. Swapping two cells was rejected by argument, since the slow machine would have as much to do as before.

With 10,000 homes and five concentrators, we stopped one's process for 40 ms in every 60. Its cell moved after the fifth interval. Seven eighths of its bids had
been in 1.1 to 2.0 s after the gate, and the slowest cell's now were after 0.6 to 0.7 s. By the leader's clock, intervals of two passes had taken 6.7 to 8.7 s, and now took 4.9 and 5.3.
That is one run.

**Homes are not moved off a slow broker.** A cell's first broker is in its signed roll, and moving costs 2,500 logins. Where a broker and a concentrator
share a slow machine, the rule mends only the concentrator's part, or gives the cell back. It has not run on many machines.

## A far home that has no session

A cell that had moved went on once 95% of its hosts had answered, and none had for a second. A far home that must first make a session needs three round trips, or 1.8 s.
So it was left out whenever the others were quick, as in a small cell, or at a standby that had sessions with them. The cell now listens for 2 s at least, and for a second after
it has summoned a newcomer. That costs up to a second, and only if a host is missing. The simulator shows the fault and the cure. Three runs of 16 real homes did not show it,
since a cell of under 20 hosts waits for all.

## Two more mends

- A concentrator that woke from a freeze took its own missing probes for an outage of both brokers, and gave crashed homes 30 s. It now gives them 8.
- One whose site was cut off from the others went on sending beacons, which would have kept its homes from their standby. It now stops once it has no orders
  and misses a broker. We found that by reading, and have not played such a cut.
