# The first 60 intervals of 400,000 homes

[Where the time goes now](where-the-time-goes.md) has the later runs. This one missed the goal of 5 s for the slowest interval, and its median met it.
These are seconds from the gate until the last home had acted, at three sites 30 ms apart.

| run | machines, cores | intervals | the limit | best | median | slowest |
|---|---|---|---|---|---|---|
| [the last of the first runs](first-runs-of-400000.md#three-sites), 896eedf7 | 113, 784 | 30 | 1.6 | 5.9 | 6.7 | 9.3 |
| **this run,** 7984fdaa | 119, 772 | 60 | 1.6 | 4.2 | **4.9** | **8.8** |
| the same, with the servers held to 256 cores | | 3 | | 6.1 | 6.2 | 7.0 |
| [homes on their own machines](#homes-on-their-own-machines), 3e2bd431 | 199, 932 | 6 | | 8.2 | 10.4 | 14.2 |

Of the 60, 36 took 5 s or less, and the second slowest was the first, with 7.1 s. [The limit](first-runs-of-400000.md#the-limit) is two and a half round trips of a far home, and four between sites.

**Not all of the gain is the product's.** The first runs injected the homes' 30 ms between servers too, on top of the sites' real delay. The later ones don't, which we count as 0.55 s.
The machines were also borrowed anew, and each cell now has two of the swarm's processes.

**The question** was whether 60 intervals stay within 5 s, and what 256 cores, a lost carrier and a lost site cost. One machine can't hold the fleet.
The run had the standard faults, seed 87 and a period of 15 s. Each cell's homes were on its broker's machine, so their packets crossed no network.

## The median interval

Over the 60, the typical home acted after 4.2 s and the slowest 1% after 4.5 s, at the median. The CPU that a clearing took would fill all cores for 0.9 s.
The shares are of the cells' machines, from one phase's 90% to the next's. *Sending* is the kernel's time and the tunnels'. [The full tables](../../benchmarks/results/400k-sixty.md) have the rest.

| phase | cells: half, 90%, last | machines: half, 90%, last | computing | sending | disk | stolen | waiting | for what |
|---|---|---|---|---|---|---|---|---|
| the look's cells are asked | 0.09, 0.10, 0.10 | 0.09, 0.10, 0.10 | 4% | 4% | 0% | 3% | 90% | the auditor |
| all their bids | 0.66, 0.77, 0.96 | 0.65, 0.77, 0.96 | 3% | 3% | 0% | 1% | 93% | the other cells have no work |
| their rows and keys | 0.97, 1.09, 1.17 | 0.97, 1.09, 1.17 | 2% | 3% | 0% | 1% | 94% | the neighbours of those left out |
| the pass: seven eighths of the bids | 1.57, 1.71, 1.91 | 1.59, 1.75, 1.91 | 35% | 16% | 0% | 6% | 43% | each concentrator has one thread |
| all bids | 2.27, 2.48, 2.94 | 2.37, 2.53, 2.94 | 11% | 7% | 0% | 4% | 78% | crashed, stalling and far homes |
| all rows and keys | 2.43, 2.91, 3.45 | 2.58, 3.00, 3.45 | 4% | 4% | 0% | 2% | 90% | their neighbours, and further crashes |
| the record is committed | 3.77 | 3.77 | 2% | 3% | 0% | 2% | 94% | the last cell for 0.6 s, then the auditor |
| all homes have acted | 4.32, 4.46, 4.85 | 4.35, 4.49, 4.85 | 25% | 11% | 0% | 5% | 59% | signing and the append, then far homes |

**Why the last were last.** Of that pass's last 16 cells, 14 waited longest for a home that had crashed or stalled. In 26 of the 60 intervals the last cell was on a machine
with over 20% stolen, and in 26 so was the last home. The slowest interval was a fault's: 90% of its cells were done after 2.8 s, and the last after 6.8 s, on a quiet machine.
Its longest wait was for a crashed home's bid. In that pass every cell had its bids after 3.4 s, so the rest went on rows and keys.
Three crashed homes were waited for in turn, each for 1.5 s. That is the most that [near misses](counted-rounds.md#packets-that-are-really-lost) allow, so we infer that they made this interval the slowest.

**What stands in the way.** The machines mostly wait. These are the leader's steps over the 60 intervals.

| | median | range | what could be done |
|---|---|---|---|
| the look | 0.9 s | 0.8 to 1.5 | [It was kept](the-look.md), since a missed price costs a whole pass |
| the pass | 2.5 s | 2.1 to 5.7 | A cell's waits for dead homes follow each other, and the worst of 160 cells decides |
| the calls to the auditor and the ledger | 0.45 s | | Little. They were 1.4 s |
| the delivery | 1.0 s | 0.9 to 2.0 | A far home is 0.3 s away. The rest is CPU, and slow machines |

| role | processes | cores: given, held | CPU ms a home: before the gate, after | most memory of one, with the faults | a machine's traffic in a clearing |
|---|---|---|---|---|---|
| brokers | 82 | 640 with the homes, 160 | 0.40, 0.46 | 1,718 MB | |
| concentrators | 162 | the same cores | 0.41, 0.42 | 375 MB | 64 MB out, for two cells |
| workers, of all three replicas | 108 | 108, 72 | 0.02, 0.22 | 148 MB | 80 MB in, for three |
| coordinators, replicas and both etcds | 12 | 24, 24 | 0.05, 0.02 | 245 MB | 8 MB out |

With the homes apart, a broker's machine also showed their traffic: in all, 79 MB in and 149 MB out for two cells.

## Faults

They followed the 60 intervals. Every interval was fresh, but `check` failed in three of the outage, whose `not_acted` listed homes that had acted. The period is a twentieth of a real one, so the market fell behind, and the later faults met it before it had caught up.

| | the commit | the last home | why |
|---|---|---|---|
| 40% of every cell freezes, 2 s after a gate | 35 s | **37 s** | Two passes of 16 s. The first missed the price, since its look had all the homes |
| each of the next three intervals, from the commit before it | 12 to 14 s | | A look of 3.8 s, and a pass of 6 to 8 s |
| those homes all start again, counted from then | 34 s | **36 s** | One pass took 28 s. 97.8% of the fleet took part, and 99.9% in the next interval |
| every server at the leader's site freezes, counted from then | 26.5 s | 29.8 s | A new leader after 5 s, its look's end after 19 s, and a pass of 6 s. From that interval's gate it was 47 s |

A frozen server's machine still acknowledges packets, so this is not a cut. The site's homes stayed up. The faults came one after the other, and not together.

## Homes on their own machines

With [a longer queue](real-machines.md#homes-on-machines-of-their-own), the homes had 80 machines of four cores, and the brokers and concentrators 80 of six. The code was an hour older, and the period 25 s.
The six intervals took 14.2, 12.0, 11.1, 9.7, 9.0 and 8.2 s. Held to 256 cores, two took 8.9 and 17.5 s. [The full tables](../../benchmarks/results/400k-apart.md) have the rest.

While the bids came, the tunnels took 15% of the cores and the hypervisor 12 to 16%, beside 27% for the nodes. In the best interval, half of the cells had their sums after 3.2 s, 90% after 3.9 s,
and the last after 5.8 s. The last cell was mostly on a machine that lost about 40% of its time. We can't say how much of the difference from the run above is the tunnels', the hosts' or the code's.

The carrier's outage took 39 s. In its second interval one cell was lost, on a machine with 62% stolen. So 0.63% of the healthy homes were left out, and **`check` failed.** The lost site's commit came after 45 s.
