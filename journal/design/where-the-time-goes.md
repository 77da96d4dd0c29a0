# Where the time goes at 400,000 homes

**The goal of 5 s for the slowest interval is missed.** These are seconds from the gate until the last home had acted, at three sites 30 ms apart.
[The limit](first-runs-of-400000.md#the-limit) is 1.6 s. Every run had 119 machines with 772 cores, the standard faults and a period of 15 s. The load generator played 99% of the homes, on their brokers' machines.

| commit | machines | seed | intervals | best | median | slowest |
|---|---|---|---|---|---|---|
| [7984fdaa](sixty-intervals.md) | a first set | 87 | 60 | 4.2 | 4.9 | 8.8 |
| [47e9992e](../../benchmarks/results/400k-twenty.md), which waits [while late answers keep coming](counted-rounds.md) | a second set | 91 | 20 | 5.0 | 6.1 | 12.1 |
| [**9dda3a46, the newest**](../../benchmarks/results/400k-newest.md) | a third set | 4127 | 60 | 4.95 | **6.2** | **9.2** |
| the same run, with the servers held to 256 cores | | | 3 | 6.2 | 7.0 | 7.4 |
| [7984fdaa again](../../benchmarks/results/400k-again-7984fdaa.md) | the third set, next | 4128 | 12 | 5.8 | 7.6 | 10.7 |
| [9dda3a46 again](../../benchmarks/results/400k-again-9dda3a46.md) | the third set, last | 4128 | 12 | 5.7 | 6.2 | 7.5 |

**The newest run is slower than the first because of its machines.** On the same machines the older commit was the slower. Its pass took 4.3 s against 3.0 at the median, and its delivery 2.1 s against 1.3.
That is one short run of each, so it shows the size of no gain. The cells' machines lost 8% of their time in the older commit's run and 10% in the newer's, but the older met the worse single machine.
Results were also being fetched during its first two intervals.

`check` was clean in all but the second run of 7984fdaa, in whose last interval 19 participating devices had no row. We did not trace that.

## The questions

One machine can't hold the fleet, and the slowest of 160 cells can't be seen among 20. Each question was written down before its run. Together they took 636 core-hours.

1. Does the bundle start, and how long does it take to copy and to fetch? Nine small machines said so.
2. Did the new rule for waiting shrink the tail, and what do the last cells and homes wait for now?
3. Does the final code keep 60 intervals within 5 s? What do 256 cores, a lost site and a lost carrier cost, once the market has caught up between them?
4. That run was slower than the one of 7984fdaa. Is that the code or the machines? Only both commits on the same machines can say.

The scripts of the first set's run were lost, so its inventory was rebuilt from its tables. The sites had 27, 26 and 27 machines for cells, in that order. With 27, 27 and 26, one machine gets four cells.
No machine was chosen or replaced.

## The median interval

Over the 60, the typical home acted after 5.1 s and the slowest 1% after 5.6 s, at the median. The CPU that a clearing took would fill all cores for 1.1 s.
This is interval 37, which began 0.4 s late, since the leader was slow to start and to read the controls. The shares are of the cells' machines, from one phase's 90% to the next's.
*Sending* is the kernel's time and the tunnels'. *Stolen* is what the hypervisor gave to other tenants.

| phase | cells: half, 90%, last | computing | sending | stolen | waiting | for what |
|---|---|---|---|---|---|---|
| the look's cells are asked | 0.53, 0.53, 0.53 | 2% | 3% | 3% | 92% | the leader. It usually takes 0.1 s |
| all their bids | 1.09, 1.24, 1.33 | 3% | 3% | 4% | 90% | the other cells have no work |
| their rows and keys | 1.20, 1.50, 1.68 | 3% | 6% | 7% | 84% | the neighbours of those left out |
| the pass: seven eighths of the bids | 2.03, 2.22, 2.87 | 39% | 15% | 10% | 35% | each concentrator has one thread |
| all bids | 2.71, 2.98, 4.09 | 11% | 6% | 10% | 72% | crashed, stalling and far homes |
| all rows and keys | 2.85, 3.29, 4.36 | 4% | 5% | 8% | 84% | their neighbours, and further crashes |
| the record is committed | 4.73 | 2% | 4% | 5% | 89% | the last cell for 1.1 s, then the auditor |
| all homes have acted | 5.32, 5.50, 6.14 | 29% | 12% | 9% | 49% | signing and the append, then starved machines |

| the leader's step, over the 60 | median | range |
|---|---|---|
| the look | 1.1 s | 0.9 to 1.4 |
| the pass | 3.1 s | 2.2 to 5.4 |
| the calls to the auditor and the ledger | 0.46 s | |
| the delivery | 1.4 s | 0.9 to 2.7 |

## Why the last were last

**A starved machine.** In each interval, 5 to 17 of the 80 machines lost over 20% of their time. The last cell was on one that lost over 30% in 59 of the 60 intervals.
The last home was on one that lost over 20% in all 60.

| a cell's pass, on a machine with | cells | median | 99th percentile | slowest |
|---|---|---|---|---|
| under 5% stolen | 4,080 | 1.2 s | 2.0 s | 2.6 s |
| 5 to 20% | 3,272 | 1.3 s | 2.1 s | 2.7 s |
| over 20% | 2,248 | 1.6 s | 3.9 s | 5.3 s |

A starved cell pays twice. Its bids come late, and it then gives a crashed home longer, since it can't tell that home from one in its own queue. That was the last cell's longest wait in 39 intervals.
[Two faster clocks for such cells](counted-rounds.md) gained nothing.

If only the machines with under 10% stolen are counted, the median interval would have taken 4.3 s, and the slowest 5.2 s. **That is an estimate, and a hopeful one,** since it takes the last of about 95 cells and not of 160.
So quiet machines alone would probably not meet the goal. What is left is the look, and a cell's waits for the dead.

One machine had the last cell in 36 intervals, and the leader moved none of its cells. We did not trace why. A move would have left its broker and its homes there.

## What else was tried

| | outcome |
|---|---|
| Choosing machines by a probe before the run | Not done. A probe of 4 s had a correlation of 0.47 with the second set's stolen time. Replayed on that run, the best 60 machines gave a median of 5.7 s, against 5.8 s for any 60, and the same slowest interval |
| A probe that only keeps the cores busy | Useless. It found nothing on a machine that then lost half of its time |
| Finding why the auditor's calls took 0.3 s more on the second set | [A replica stayed away from its own etcd member](trips-to-the-auditor.md#a-member-that-has-restarted). That was mended, and the calls were as quick as before on the third set |

## Faults

They followed the 60 intervals. Every interval was fresh, and `check` was clean on all 96. With 7984fdaa it had failed in the outage, on `not_acted`. **Each fault misses the goal of 30 s.**

| | the commit | the last home | with 7984fdaa, on the first set | where the time went |
|---|---|---|---|---|
| Every server at the leader's site freezes, 2 s after a gate | 34 s | **37 s** | 30 s from the fault, against 35 s here | A new leader came after 5 s, and its pass took 26 s |
| 40% of every cell freezes, 2 s after a gate | 42 s | **46 s** | 37 s | The market was 3 s behind. The look had too few homes after 8 s, so a pass of 18 s missed the price, and a second took 7 s |
| Those homes all start again, counted from then | 82 s | **84 s** | 36 s | They came 5 s before the next clearing began. Its look took 18 s, and its pass 54 s. 93.6% of the fleet took part, and 99.9% in the next interval |

**The return took over twice as long as before.** Half of the cells had their sums 10 s into the pass, and 90% after 23 s. The last three spent 31 to 44 s before they sent `Begin`,
and only one of them was on a starved machine. For the last 30 s the cells' machines were over 80% idle. So a few cells waited in their preparation, and that is where to look next.
We did not find what they waited for, or whether the changes for [outages](overload.md) caused it. At 50,000 homes the return takes 8 to 10 s, but there the homes had 12 s or more before the gate.
After the site's loss, too, the last three cells spent 11 to 15 s before `Begin`.

**A wrong guess.** We left eleven intervals between the site's loss and the outage, expecting overdue intervals of 6 s. But an overdue interval can't be prepared beforehand, and took 12 to 14 s.
So the market gained only 2 s in each period, and the outage struck while a record was being delivered. Only 60% of the homes had a price of their own in that interval.

A frozen server's machine still acknowledges packets, so this is not a cut. The site's homes stayed up.

## The next questions

These were written before their runs. One machine can't hold 400,000 homes, has no network between homes and brokers, and can only freeze a site.

1. Do the bundle, a real partition and the fetch work? Twelve small machines can say.
2. With [the safe rule](doubt.md), and the homes on machines of their own, where does an interval's time go? How much of it is the rule's, the network's, the auditor's and the delivery's?
3. After the speed work, does the slowest of 60 intervals take 5 s? Is an interval fresh within 20 s, with every healthy home, when the leader's site is really cut off, when 40% of the homes go, and when they come back over a minute?
