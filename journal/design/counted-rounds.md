# Counted rounds: one rule for when a host is absent

[Doubt](doubt.md) now decides when a host is left out. Counted time only paces the asks.

## The problem

At e8a9c231 the slowest interval took 14.5 s at 10,000 homes and 34 s at 50,000. With the CPU's queues taken away, by slowing
every process's clock fourfold, one pass still took 4.45 s. These were its waits, as means along the slowest cell:

| wait | seconds | cause |
|---|---|---|
| stalling homes, alive | 1.33 | A home that had once stalled got 3.4 s for a day, so the cell sat out every 2 s stall |
| stalling homes, dead | 1.06 | The same rule |
| other dead homes | 0.51 | A far home had four round trips, or 2.6 s |
| rows that a tree had lost | 0.22 | Trees were two deep, and a parent waited 0.33 s for each level |

The waits hid each other, so mending any one gained under 1 s, which is why tuning had failed three times. Whether to wait for
a host was decided by eleven rules in six files.

## The options

These come from a model of each message, with 160 cells of 2,500 homes, a look, and the standard faults. Each entry is the median
and the slowest interval in seconds, and then the share of healthy homes that were left out.

| | a shorter patience on the old clock | a fixed floor of 3 s | a floor of 1 s | bare quiet time | counted rounds |
|---|---|---|---|---|---|
| standard faults | 3.9, 4.7; 0 | 14.0, 22.6; 0 | 6.3, 8.0; 0 | 3.9, 4.8; 0 | 3.9, 4.8; 0 |
| and 1% TCP loss | 5.6, 7.1; 0.08% | 14.8, 22.5; 0.001% | 6.6, 7.8; 0.11% | 5.1, 6.5; 0.21% | 5.3, 6.3; 0.19% |
| a server overloaded threefold | 7.7, 9.5; 0 | 16.6, 19.7; 1.0% | 17.1, 20.0; 5.3% | 6.2, 6.8; 0 | 6.2, 7.0; 0 |
| a broker frozen for 12 s | 25.7, 26.3; 3.4% | 20.9, 24.1; 0.7% | 19.0, 20.9; 1.2% | 16.8, 18.4; 20% | 18.3, 19.0; 0.01% |
| a quarter of the homes pause for 1.2 s | 6.2, 7.0; 0.09% | 8.2, 14.0; 0 | 6.4, 8.5; 0.8% | 3.8, 5.4; 16% | 4.9, 5.8; 0.002% |

A floor loses because repair is not one round. A neighbour that owes a key may be dead too, so the slowest of 160 cells needs three
to six rounds, and each pays the floor. Bare quiet time can't tell a pause from death.

For trees, the same model gave a mean of 4.33 s with two levels, 3.90 with one, 3.85 with one and a timer at the root, and 3.81
with no trees. Neighbours are meant to carry the total, so trees stay. Acknowledging a child's branch gained nothing.

## What was built

`protocol/cell/closing.py` has the rule, as pure functions. It differs from the model's in these ways.

- **A debt counts from the first round that was sent after its ask.** In the model, rounds that were already under way counted.
- **The bids are a round too.** While over an eighth of the hosts owe theirs, time stands. Without that, the first round of echoes
  comes back before most bids do, and 2,500 hosts are asked again for nothing.
- **A root has no timer.** The ask for its branch is its last call, and it comes once nearly all bids are in. A timer of 0.1 s would
  cut the trees of any cell whose homes are in a queue. It also needs no change at a host, so an upgrade is simple.
- **A fleet of under 200 homes has a patience of 1.5 s,** since one home is more than promise 5 can spare.
- **The probes of brokers stay.** A pair's hosts are spread over both brokers, so with one frozen about half of each round comes
  back. The rule would count that as a crowd that is down, after 2 s.
- **The neighbours of the silent are sounded out,** which the model had kept in reserve.

## What each part gains

One cell of 2,500 homes in the simulator, in virtual time, with 60 ms round trips, 2% far homes, 1% thin lines, 2% churn, and 1%
each of loss, duplicates and reordering. It has no stalling homes and no slow disks. The time is from `Begin` to the cell's total,
over ten intervals of one seed.

| | mean | slowest | echoes for each home |
|---|---|---|---|
| the old rules, two intervals only | 2.41 s | 2.45 s | 0.58 |
| counted rounds | 1.68 s | 2.29 s | 0.40 |
| and a host that misses a round's echo is timed from then | 1.64 s | 2.29 s | 0.41 |
| and so are the neighbours of the silent | 1.48 s | 1.69 s | 0.64 |

The third row gains nothing here. It stays for small cells, where every host is in every round. Trees carried 93 to 95% of the rows.
What is left is one patience, and then a far neighbour's key, which takes 0.6 s.

## What failed

- **Counting a root that waits for its children as one of a crowd.** Three roots in a cell of twelve stopped the clock for 1.5 s.
- **Treating the seeds as a queue.** Every neighbour of a dead host waits to be asked again, so they are always a crowd.
- **Adding the time to send a row to every debt.** By arithmetic it makes each round of repair 0.06 to 0.12 s longer, though a key
  is small. Adding it on top of a large host's 1.5 s made a dead one cost 3.3 s on the whole grid.
- **A patience of 1.5 s for generators, with grace alone after that.** A generator that stalls for 2 s in each round would be left out
  once its grace was spent, which moves the price. All generators now have 5 s, whatever their share of the supply.
- **A flat 0.8 s for every host that was left out last time.** A large host that always needs 1 s was then out for good after one
  hiccup. It now gets its usual patience back if it answered within 3 s.
- **Taking round trips from this interval's seeds alone.** At 50,000 homes on one machine the seeds queue for longer than a far home's
  0.6 s, so far homes looked near, and 5.3% of them were left out. The least reading is now kept, and a long one is taken again.
- **Starting a patience anew only after time that stood for want of echoes.** The clock also stands while the bids come in, so each slow
  disk that pays afterwards starts every patience anew, and a dead home cost 3.1 s at 10,000 homes. But without that, trees lost
  their children in a queue, and one run at 50,000 homes left out 3.7% of the far homes, against 1.0%. It was taken back. The second version, below, mends both.
- **Asking a far neighbour for a suspect's keys in advance** would hide its 0.6 s. It was not built, since it shows the key of an edge
  between two live homes.

## What it costs

A home that stalls for 1 to 3 s again and again used to be waited for, and is now left out. [The tests](../tests-replaced/counted-rounds.md)
that pinned that are expected failures.

## The second version

The first version ran at 400,000 homes, where the median cell had its bids after 0.8 s, and then waited 1.25 s for the dead.
`python -m benchmarks.stand_ins.closing` was written to see why. It plays the real `CellPass` against stand-in hosts in virtual time,
with the field's faults, 120 prices, and a queue at the cell. A trace of each slow cell gave the next change. The rows are cumulative.
Each is 120 to 480 cells, so the last column is good to about 0.15 s.

| | half of the cells | 90% | 99% |
|---|---|---|---|
| the first version | 1.58 s | 1.89 | 2.54 |
| Only the crowd's debts wait for the crowd, and not the clock. Far hosts are timed from the start, and send each thing twice | 1.49 | 1.89 | 2.19 |
| A suspect's far neighbours are asked for their keys at once | 1.27 | | 2.08 |
| A debt that began behind a queue counts sooner once that has gone. Rounds that come back together count in two steps | 1.23 | 1.59 | 1.78 |
| A root that waits for a child is doubted | 1.11 | 1.51 | 1.88 |

With the cell's process stopped for a third of the time, as on a crowded host, the fourth row takes the median from 1.85 s to 1.41.

**Why far homes were left out.** A doubt's silence carried over into the debt, and only an answer to an ask could end it. A far
neighbour's echo came back just after it had been asked for a key, and counted for nothing. So its key was due one patience after the
*echo* was sent, and came about then. Any lag lost it. In the model that cost 1.35% of far homes when a quarter of the cell paused,
and now costs none. I had put it down to queues in the load generator, and had lengthened the patience, which only hid it.

**Why a dead home cost 3 s.** The clock stood while the bids came in, so every slow disk that paid later had "come back". Now only a
host that was silent, or one that was already absent, starts the patiences anew.

**Early keys** were rejected above, since they show an edge between two homes that may both be alive. They are now limited to far
neighbours, and to ends that keep six others. The cell treats that edge as spent when it works out cover and islands.

| what failed | |
|---|---|
| Counting rounds in hand towards a new debt's start | Each wait grew by 0.15 s, since a steady clock never spends them |
| A root's last call after its own children, with nothing else | A dead root was then timed after its slow child, which cost 0.6 s on real machines, and a short deadline in one story |
| Steps on a fixed beat, under callers that slept for a tick | Gossip and the preparation then stepped every 75 ms. They now wake when the clock is due |
| Going by the send time of the newest round that is back, with no counting | Not built. One lucky round would end the wait for a quarter of the hosts: 7% of rounds are lucky |
| Sounding a suspect's neighbours in every tick | Not built. By the traces it would gain 0.2 s in the slowest cell, for 0.2 more echoes a home |

What is left is a chain. Homes die at 0.5% a second during a clearing, so about one in twenty dead homes has a neighbour that dies
before it has shown its key. Each such link costs 0.2 to 0.5 s, and the slowest of 160 cells has two or three.

## Packets that are really lost

On real machines with real loss, 23 healthy homes of 10,000 were once left out, and moved the price past its tolerance. TCP sends a lost packet
again after about 0.27 s, and a second time after 0.8 s, and holds up all that follows it. The usual patience is 0.4 s. No round shows this, since it
strikes one connection at a time.

`benchmarks.field --real-loss` was written to see it on one machine. These runs had 7,500 homes, five intervals and seed 5, on a busy machine.

| signal that was tried | with injected loss only | with 3% really lost each way |
|---|---|---|
| How far an echo lags behind its round, at the 99th centile | Not measured apart. With 1% really lost it was about 0.5 s, mostly from homes' processes that waited for a core | about 0.7 s |
| Hosts that answer after they were left out | up to 15 in a pass, all of them homes that stall for 2 s | the same homes, and about one other |
| **Near misses:** ordinary hosts that answer after over a third of their patience | 1 in 27 passes | 5 to 80 in every pass |

So the first would have lengthened every wait on a busy machine, and the second can't tell loss from a stall. Near misses separate the cases cleanly.
Each now adds a quarter of a usual patience to every patience of its pass, up to 1.5 s for a home. The first counts for nothing, so that no one home can slow a pass.
It still counted in the runs below, until a test of a dawdling home failed.
Nothing is kept for the next pass, since a hiccup says little about five minutes later. A look ignores them, because it may leave anyone out.

| 3% really lost, one run each | healthy homes left out, of 37,236 | the median pass |
|---|---|---|
| before | 38 | 4.3 s |
| with near misses | 4 | 4.8 s |

A longer patience for everyone would cost each round of repair 0.4 s or more on good lines too. The model above puts a floor of 1 s at 2.4 s an interval.

## Near misses, again

At 400,000 homes the slowest of 60 intervals waited for three dead homes in turn, each for 1.5 s. One short pause of a process that plays 25 homes gives
25 near misses, which lengthened every patience of that pass to the limit. So the count says nothing about how long to wait.

A near miss now puts off all verdicts by 0.6 s from when it came, and lengthens no patience. That outlasts TCP's next wait, and a chain of dead hosts pays it once.
An answer that is over 0.5 s past its patience does not count, so hosts that take turns gain about 1.1 s at most.

The model got two more troubles: `--trouble tcp` loses 3% of the packets and has no fast retransmission, so it is harsher than real lines, and `starved` stops the homes' processes.
Each figure is 160 cells, in seconds.

| | `tcp`: half, 99% | healthy homes left out | `starved`: half, 99% |
|---|---|---|---|
| near misses are ignored | 1.79, 2.96 | 0.41% | 1.55, 2.59 |
| each lengthens every patience | 3.98, 5.58 | 0.006% | 1.56, 2.77 |
| each starts every patience anew | 2.90, 5.00 | 0.043% | 1.56, 2.59 |
| each puts off verdicts by 0.4 s | 2.47, 3.56 | 0.056% | 1.55, 2.59 |
| **by 0.6 s,** with only a host's first debt counting | 2.90, 4.49 | 0.036% | 1.56, 2.61 |

Starting anew lost because a dead far host then has its whole second again. With 0.4 s, a packet that is lost twice comes too late, which a test showed.
Counting only first debts changed little at 0.4 s, so the product counts any. On real processes, in the run of 7,500 homes above, 11 of the swarm's 36,098 homes were left out, and the median pass took 3.8 s.
So some of the protection has been traded for time, and it is still well within promise 5.

**Sounding a suspect's neighbours in every tick** was then built. It moved the 99th centile from 2.02 to 1.98 s, for 0.43 more echoes a home, and was taken out.
Of the 14 slowest cells in 480, 12 waited for a far host. The worst have one that died between its bid and the ask for its key, and no rule can know that in under 1.1 s.

## A cell that has lost most of its hosts

With three fifths of its hosts cut off, a cell took 57 s at the median in the model (`--trouble carrier --carrier 0.6`). About one round in six happens to draw a live majority,
and each such round began the wait for an outage again. That wait now ends only with a round that nearly all return, and the cell takes 15.7 s, as it does with two fifths gone.

## A starved machine

On a machine that loses half of its time to other tenants, rounds come back in bunches, so counted time runs slowly. A dead home's bid was then given up 2.2 to 2.9 s after `Begin`, against 1.05 s.
Two changes were tried in the model, with both the cell and its homes stopped for about half of the time. Neither was kept.

| | half of the cells, and 99%: one seed | another |
|---|---|---|
| as it is | 1.82, 2.81 s | 1.76, 2.37 s |
| a step that comes a tick late counts twice | 1.80, 2.73 s | |
| four rounds may be in hand, and not two | 1.71, 2.43 s | 1.73, 2.51 s |

The last row's gain did not come back on the second seed, and it slowed an overloaded cell's 99th centile from 5.1 to 6.2 s.
