# The first runs of 400,000 homes

[The first 60 intervals](sixty-intervals.md) and [where the time goes now](where-the-time-goes.md) have the later runs. These are seconds from the gate until the last home had acted. Each row is one run, with every interval fresh and `check` clean.

| run | machines, cores | sites | intervals | the limit | best | median | slowest |
|---|---|---|---|---|---|---|---|
| [the first](#the-first-run) | 67, 392 | one | 7 | 1.5 | 9.9 | 11.7 | 17.8 |
| [the second](#the-second-run), after the speed work that the first led to | 67, 392 | one | 7 | 1.5 | 6.5 | 7.0 | 9.6 |
| [the third](#three-sites), with twice the machines | 113, 784 | three, 30 ms apart | 30 | 1.6 | 5.9 | **6.7** | **9.3** |

## The question

The protocol had run at 50,000 homes, in about 10 s on one machine. One try at 200,000 had no first record in 540 s. A machine of 32 cores
can't say more, since 400,000 homes take some 1,000 core-seconds an interval. So:

1. What do the tunnels between the borrowed machines cost a packet and a byte? Three machines can say.
2. Does a fleet of 400,000 homes start, when each cell has about two cores?
3. How long does its clearing take, how much of that is computing, and how much is waiting for the slowest of 160 cells?

## The machines

They are AMD EPYC virtual machines on shared hosts. Their traffic goes through tunnels that use their own cores. One connection carried 161 MB/s, at
1.9 core-seconds a GB. A thousand connections made 139,000 round trips of 300 bytes a second, at 15 µs of the caller's CPU each. A lone round trip took 1.8 ms.

On three machines, 20,000 homes were then played in two ways, for three intervals each. These are the intervals of one pass.

| sixteen cores, as two machines | the interval | CPU ms a home: brokers, concentrators, swarm | segments sent again |
|---|---|---|---|
| each has four cells: their brokers, concentrators and homes | 4.8 s | 0.46, 0.40, 0.35 | 1,320 |
| one has the servers, and the other the homes | 9.0 s | 0.71, 0.63, 0.47 | 12,984 |

The second also gives the servers only half of the cores, so we tried again with 50,000 homes on ten machines, at three sites. Together, five intervals took
7.1 to 8.1 s. Apart, with six machines for the servers, the median took 44 s, up to 2% of the healthy homes were left out, and we stopped it after four.
The two machines that we looked at were about 85% idle, and sent thousands of segments again each second. A tunnel's queue holds 2,000 packets, and a cell sends 2,500 at once.
In a later run it dropped 5% of all that the brokers' machines sent.
**So a cell's homes are on the machine of its broker and concentrator,** and add their lines' delays themselves. None of these runs puts the homes' packets on a real network.

| machines | cores each | each runs |
|---|---|---|
| 3 | 8 | a coordinator, an auditor's replica, and a member of each etcd |
| 24 | 2 | two of the auditor's workers. They are small, since each replica takes in 0.85 GB a pass |
| 40 | 8 | two brokers, four concentrators and their 10,000 homes, of which 100 run the product's code |

## The limit

It is **1.5 s.** A far home's round trip is 0.6 s. One trip brings its bid, another its keys when a neighbour has died, and half of one the record.
All else could overlap with that:

| at its roofline | how it was counted | seconds |
|---|---|---|
| brokers and concentrators | 0.075 ms a home, for the system calls and ciphers of a pass and a record, on 320 cores | 0.09 |
| checking proofs | 0.03 ms a home, on a replica's 16 cores | 0.75 |
| the proofs' way to a replica | 0.85 GB, on eight lines of 161 MB/s | 0.66 |
| the load generator, as it is | 0.66 ms a home, on the same 320 cores | 0.83 |

At three sites it is **1.6 s,** with four round trips between them: to the cells, to the auditor's log, to the ledger, and out with the record.
It leaves out the 1.5 s sync of a slow disk, and any time to tell a dead home from a far one.

## The first run

The servers were those of 134c14e6, at one site. It had the standard faults, price jumps, the auditor's default rules, seed 71 and a period of 40 s.
All 400,060 agents were connected after 36 s. All seven intervals were fresh, and `check` was clean. [The full tables](../../benchmarks/results/400k-first.md) have the rest.

| seconds after the gate | the limit | today's CPU over all 392 cores | the commit | the typical home acts | the slowest 1% | **the last home** |
|---|---|---|---|---|---|---|
| the best interval | 1.5 | 2.5 | 7.8 | 8.3 | 8.9 | **9.9** |
| the median | 1.5 | 2.8 | 9.0 | 9.5 | 10.4 | **11.7** |
| the slowest | 1.5 | 3.8 | 14.8 | 15.4 | 16.4 | **17.8** |

This is the median interval. The shares are of the cores of the cells' machines, from one phase's 90% to the next's. *Sending* is the kernel's time and
the tunnels'. *Stolen* is what the hypervisor gave to others. *The commit* is the time in the record, which is then signed and appended.

| phase | cells: half, 90%, last | machines: half, 90%, last | computing | sending | disk | stolen | waiting | for what |
|---|---|---|---|---|---|---|---|---|
| the look: a tenth of the cells are asked | 0.22, 0.23, 0.23 | 0.22, 0.23, 0.23 | 5% | 4% | 0% | 6% | 85% | the leader's reads |
| seven eighths of their bids | 0.84, 1.06, 1.18 | 0.83, 1.03, 1.18 | 9% | 5% | 0% | 8% | 77% | the other cells have no work |
| all their bids | 1.60, 1.85, 1.93 | 1.60, 1.85, 1.93 | 4% | 4% | 0% | 9% | 83% | crashed homes |
| their rows and keys | 1.76, 2.15, 2.38 | 1.69, 2.18, 2.38 | 3% | 3% | 0% | 6% | 88% | those homes' neighbours |
| the pass: every `Begin` is sent | 2.54, 2.65, 2.92 | 2.55, 2.70, 2.92 | 55% | 13% | 0% | 13% | 18% | |
| seven eighths of the bids | 3.35, 4.05, 4.99 | 3.47, 4.21, 4.99 | 46% | 16% | 0% | 10% | 29% | the quicker machines have finished |
| all bids | 4.69, 5.62, 7.82 | 5.05, 6.16, 7.82 | 11% | 6% | 0% | 14% | 69% | crashed homes |
| all rows and keys | 4.81, 6.24, 8.37 | 5.35, 6.56, 8.37 | 4% | 4% | 0% | 11% | 81% | far neighbours' keys, and further crashes |
| the leader has the sums | 5.01, 6.30, 8.45 | 5.42, 6.63, 8.45 | 3% | 3% | 0% | 9% | 85% | the auditor's seals |
| the record is committed | 9.04 | 9.04 | 3% | 3% | 0% | 7% | 86% | the last cell for 2.1 s, then openings and signing |
| all homes have acted | 10.01, 10.57, 11.66 | 10.12, 10.81, 11.66 | 37% | 13% | 0% | 11% | 38% | the quicker machines have finished |

**Why the last were last.**

- **A fault.** Of the pass's last 16 cells, 15 waited longest for a home that had crashed. The median cell had seven eighths of its bids 0.8 s after its `Begin`,
  and then waited 1.25 s. Its repairs took 0.17 s, and the worst cell's 1.4 s. The look pays the same waits first, while nine cells in ten have nothing to do.
- **A slower machine.** The two last cells, and the 20 last homes, were on a machine that had 52% of its time stolen. The median machine lost 5%.
  Patience grows with the queue, so the last cell gave a dead home 4.9 s. Of the last 1% of homes to act, 99% were healthy, and 87% were on two machines.
- **Waiting for others.** In the slowest interval the leader's first check lacked a proved total, and it asked all 160 cells again. Then 32 of them, whose missing homes had come
  back, waited 2.5 s and ran a second plan. That cost 6.6 s. We infer that one replica's workers had lagged, since they were about 90% busy. Nothing logged it.
- **Not more work.** Cells are equal, and the leader was never half busy.

**A wrong guess.** We expected trouble at the start, from the directory's size, the leader or the handshakes. There was none, with two cores a cell.
We also expected the proofs' line to be the limit. It was not, with eight machines for each replica, and we did not try fewer.

## The second run

It had the first run's layout, seed and period, on newly borrowed machines. The code was that of the commit "Record the closing rule's second version".
The look no longer waited for slow homes, a cell gave the dead less time, only an unproved cell was asked again, and a record took fewer messages.
The swarm had become cheaper too, and it shares the servers' cores, so some of the gain is not the product's. [The full tables](../../benchmarks/results/400k-second.md) have the rest.

| the median interval | the first run | the second |
|---|---|---|
| the look | 2.25 s | 1.10 s |
| the pass: half of the cells, 90%, the last | 2.5, 3.8, 6.0 s | 1.9, 2.2, 3.7 s |
| the leader's check, openings, signing and append | 0.69 s | 0.47 s |
| from the commit to the last home | 2.6 s | 1.6 s |
| CPU ms a home after the gate: brokers and concentrators | 1.40 | 0.91 |
| the same: the swarm and the emulators | 0.66 | 0.29 |

The workers were now 99% busy while the last bids came, and the median cell waited 0.4 s for its seals. So the next run had 40 for each replica.

## Three sites

Is 5 s in reach if cores are not the limit? This run had 80 machines with one broker, two concentrators and 5,000 homes each, and 30 machines of four workers.
The sites were 30 ms apart, and each had a coordinator, a replica and a third of the rest. The code was that of the commit "Give the delivery's figures at 50,000 homes".
The seed was 74, and the period 20 s. Over all 30 intervals, a healthy home was left out 16 times. [The full tables](../../benchmarks/results/400k-three-sites.md) have the rest.

| seconds after the gate | the limit | its CPU over all 784 cores | the commit | the typical home acts | the slowest 1% | **the last home** |
|---|---|---|---|---|---|---|
| the best interval | 1.6 | 0.8 | 4.7 | 5.3 | 5.6 | **5.9** |
| the median | 1.6 | 0.9 | 5.3 | 5.9 | 6.3 | **6.7** |
| the slowest | 1.6 | 1.2 | 5.9 | 6.5 | 7.0 | **9.3** |

This is the median interval.

| phase | cells: half, 90%, last | machines: half, 90%, last | computing | sending | disk | stolen | waiting | for what |
|---|---|---|---|---|---|---|---|---|
| the look's cells are asked | 0.65, 0.66, 0.67 | 0.65, 0.66, 0.67 | 2% | 3% | 0% | 1% | 95% | the leader's reads, across the sites |
| seven eighths of their bids | 0.98, 1.08, 1.17 | 0.98, 1.08, 1.17 | 4% | 5% | 0% | 3% | 88% | the other cells have no work |
| all their bids | 1.17, 1.29, 1.39 | 1.17, 1.29, 1.39 | 2% | 2% | 0% | 1% | 95% | the last homes |
| their rows and keys | 1.41, 1.55, 1.59 | 1.41, 1.55, 1.59 | 1% | 1% | 0% | 1% | 97% | the neighbours of those left out |
| the pass: every `Begin` is sent | 1.86, 1.87, 1.91 | 1.86, 1.87, 1.91 | 31% | 14% | 1% | 8% | 46% | each concentrator has one thread |
| seven eighths of the bids | 2.23, 2.42, 2.83 | 2.25, 2.44, 2.83 | 29% | 15% | 0% | 7% | 48% | likewise, and the homes' lines |
| all bids | 2.90, 3.24, 4.38 | 3.03, 3.46, 4.38 | 7% | 6% | 0% | 4% | 84% | crashed homes, and slow disks |
| all rows and keys | 3.04, 3.48, 4.47 | 3.17, 3.67, 4.47 | 2% | 3% | 0% | 2% | 94% | their neighbours |
| the leader has the sums | 3.07, 3.51, 4.49 | 3.18, 3.69, 4.49 | 2% | 2% | 0% | 2% | 95% | |
| the record is committed | 5.30 | 5.30 | 1% | 3% | 0% | 2% | 93% | the last cell for 1.0 s, then the ledger and the auditor's log |
| all homes have acted | 6.08, 6.25, 6.73 | 6.10, 6.33, 6.73 | 16% | 8% | 0% | 5% | 72% | signing and the append for 0.3 s, then far homes |

**Why the last were last.** The median machine had 1% of its time stolen. In 24 of the 30 intervals, the last cell was on one that lost over 20%, and in 24 so was the last home.
Three machines had the last home in 19 intervals. The last cell's longest wait was for a crashed home in 15 intervals, a stalling one in 3, and one that was up in 12.

**What stands in the way of 5 s.** These are medians over the 30 intervals, with their ranges. The machines mostly wait, so the cure is in how they coordinate.

| | seconds | what could be done |
|---|---|---|
| The leader's calls to the ledger and the auditor, one after another | 1.4: controls 0.40, consulting 0.08, checking 0.05, saving 0.17, opening 0.40, signing 0.19, append 0.12 | Read the controls before the gate, and save while opening. At one site these took 0.6 s |
| The look | 1.2 (1.1 to 1.8) | Overlap it with the pass, or skip it while prices are calm |
| The pass, up to 90% of the cells | about 1.7 | Seven eighths of the bids are in after 0.6 s. The rest is the wait for the far and the dead, and is near the limit's 1.2 s |
| The pass's tail | 0.9 (0.4 to 1.9) | Move cells off a machine that is slow in one interval after another |
| The delivery, up to 90% of the cells | about 0.6 | Little. A far home is 0.3 s away |
| The delivery's tail | 0.5 (0.2 to 2.5) | As for the pass's |

Without both tails, the median interval would have taken 5.1 s, and the slowest 6.3 s. So quiet machines alone would not meet the goal.

| role | processes | CPU ms a home: before the gate, after | most memory of one | most traffic of a machine in a clearing |
|---|---|---|---|---|
| brokers | 82 | 0.39, 0.49 | 843 MB | |
| concentrators | 162 | 0.36, 0.40 | 446 MB | 42 MB out, for two cells |
| workers, of all three replicas | 120 | 0.02, 0.22 | 116 MB | 85 MB in, for four workers |
| coordinators, replicas and both etcds | 12 | 0.04, 0.02 | 202 MB | 9 MB out |
| the swarm and the emulators | 241 | 0.19, 0.28 | 141 MB | |

**Not shown.** The goal asks for 60 intervals. We played 30, since a rehearsal with 50,000 homes had already taken 5.1 to 7.2 s. We did not hold the servers to 256 cores.
We lost no site and no carrier, since the homes were on their servers' machines. The median concentrator peaked at 345 MB after 30 intervals, and at 257 MB after the second run's seven.
[That was garbage](growth.md).

## Packets that are really lost

Injected loss drops a message, and the next gets through. A real loss holds up all that follows on that connection, until TCP sends it again. So 10,000 homes
were played on two machines of their own, with `--real-lines`, a real round trip of 60 ms and packets of 1,500 bytes. The servers had three machines of eight cores.
The code was from between the first and the second run. The tunnels' own drops, about 5% of what the brokers sent, come on top in both rows.

| loss that was set, each way | intervals | median | slowest | healthy homes left out, in an interval | `check` |
|---|---|---|---|---|---|
| none | 4 | 4.9 s | 6.2 s | 0 to 20 | clean |
| 1% | 10 | 5.1 s | 7.0 s | 0 to 23 | **promise 5 broken once** |

All were fresh, and at least 99.76% of the healthy homes took part. But in one interval the 23 that were left out moved the price from 62.54 to 62.21, which `check` does not allow.
They were ordinary homes, and none was far. We infer that a second or third resend by TCP outlasts a cell's patience.

**With [near misses](counted-rounds.md),** at 952e897d, and with a queue so long that the tunnels dropped nothing. Two intervals in three had two passes.

| the homes' machines | period | loss | intervals | median | slowest | healthy homes that took part | `check` |
|---|---|---|---|---|---|---|---|
| two, of which one mostly had 30 to 43% of its time stolen | 12 s | 1% | 20 | 13.6 s | 21.4 s | 99.38% | **promise 5 broken in four** |
| four | 18 s | 1% | 14 | 7.3 s | 9.9 s | 99.96% | clean |
| the same run | 18 s | none | 5 | 6.3 s | 9.8 s | likewise | clean |

The first fell behind its gates, and its brokers shared machines with the coordinators. We changed all three things at once, so we can't say which broke the promise.
Loss on starved machines still leaves out too many homes.
