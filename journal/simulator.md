# The simulator, and what it found

## The design

The logic of hosts and coordinators had to run unchanged on a virtual clock. We weighed three ways, on paper. An asyncio loop with virtual time keeps the code natural, but ties the
protocol to a loop. Pure functions that return lists of effects make a leader's long sequence of steps into a large state machine. We chose generators that act through a small `World`: a
pass reads from top to bottom, and the simulator is a heap of events.

Faults strike at the nodes' own steps (a message sent, an entry saved, a record appended), not at random times. A virtual clearing takes 10 ms in a 20 s period, so random times would almost
always hit an idle cluster. Every seed also draws a nasty market, an odd fleet and the scenario faults, and is judged by the same checker as a real run. A seed costs under a second.

## What it found

The first 100 seeds all passed, which proved little.

| seeds | failed | causes |
|---|---|---|
| 1,200 | 19 | shortages sized wrongly on a ramp at the cap; a new leader that did not wait for hosts to redial; homes left out because their neighbours had crashed; gossip too slow under loss |
| 2,500 | 2 | rings that fell into pairs; a leader's jumped clock |
| 2,500 more | 2 | heartbeats that slowed down when timeout grew; gossip against the deadline |
| 10,000 | 2 | a leader that counted its own pause against restarting hosts |
| 10,000 more | 1 | too few homes used up all passes in 5 s, while hosts were restarting |
| 10,000 more | 1 | a host whose homes' neighbours had crashed was taken for cut off, on the strength of one lost edge |

None was a wrong price, or a lost or forked record. Most of these seeds are now tests. The final campaign is in [fault testing](../docs/fault-testing.md).

## Planted bugs

`hushgrid simulate --seeds 200 --plant NAME`:

| bug | seeds that caught it |
|---|---|
| `drop-a-correction` | 151 |
| `sign-before-commit` | 107 |
| `answer-before-saving` the bids | 62 |
| `ignore-the-fencing` | 0 |

Each patches the product. Two of the first four patched the simulator's own disk and ledger, and so said nothing about the real ones: see [testing the defences](defences.md).

Two lessons. A deposed leader rarely gets as far as appending, so fencing has an aimed test. And a dropped correction was at first caught by only 35 seeds, those in which *every* retry failed, so a rare error in the
running sums could have hidden behind retries. Now any gathered pass that is not exact is a finding by itself. In 10,000 seeds there was none.

## What it can't find

Its fleets have at most 63 agents, so they never lean on scouting. A search that scouted for ever on a flat curve, in fleets of 3,000 or more, got past all these seeds and was found by
running unfamiliar markets on real processes. Its ledger is a model: etcd's own failures are tested [with etcd](etcd-data-loss.md).
