# Three sites on real machines

## The questions

On one machine a lost site is a set of frozen processes, and servers share their cores with the homes' emulators. That leaves two questions that only more machines can answer.

1. With 30 ms between three sites, is an interval fresh within 45 s when the leader's site is cut off just after its gate? A frozen process keeps its sockets, and its kernel still answers. A cut answers nothing.
2. How many cores do the brokers and concentrators of 15,000 homes need to clear in 10 s? The plan for 2,000,000 homes allows two. On one machine, the emulators' queue hides the servers'.

The smallest fleet that answers both has 15,000 homes for each site, so 45,000. That takes three machines for coordinators, three for cells, and six for about 1,000 emulated homes a core.

We did not run 400,000 homes. That was to follow only once 50,000 cleared in 10 s on one machine, and they take 25.

## What it showed

These ran at 83dfcce1, and took 44 core-hours.

| [six intervals each](../../benchmarks/results/three-sites.jsonl) | target | median | slowest |
|---|---|---|---|
| eight cores for 15,000 homes | | 19.2 s | 20.8 s |
| the same, with crashes spread over the period | | 17.2 s | 20.6 s |
| two cores for 15,000 homes | 10 s | 30.0 s | **40.6 s** |
| eight cores, and the leader's site cut off from 1.5 s after a gate, for 90 s | 45 s | 22.0 s | **66.3 s** |

In the last run, that interval was committed after 49 s, and the next took 38 s on two sites. At least 99.77% of the healthy homes took part.

**Two cores are far too few, and eight do not give 10 s either.** Brokers and concentrators used 1,430 s of CPU for eleven passes of 45,000 homes, with the start. That is 2.9 ms for a home and a pass, against 1.6 on one machine, and it leaves out the tunnels. On two cores a pass took 8 to 16 s. On eight it took 5 to 8 s, and the servers were idle for over half of the time, so more cores will not help. An interval of two passes then goes like this:

| seconds | for | what would shorten it |
|---|---|---|
| 2 × 3.5 | until 96% of the bids have come | homes with their own processors and disks |
| 2 × 1.2 | the dead, their neighbours' keys, and a far neighbour's round trip, in the median cell | |
| 2 × 2 | the slowest of 19 cells, where a far home died after it had last answered | a first pass that does not wait for that cell |
| 2 × 1.6 | about ten openings, one after another | see below |
| 2.8 | the record, of which 1.6 is the queue | |

**Wrong guess: that spreading the crashes over the period would remove the tail.** It saved 2 s at the median and nothing at the slowest. The queue, slow disks and stalled homes remain.

**Openings cost three times what they do on one machine.** Each is a trip to the auditor, a read of its log and a write, and each of those crosses between sites. The write compares the log's head, so an opening could skip the read. That would save under a second of 19, and we left the auditor alone.

**A site that is cut off costs more than one that is frozen:** 66 s, against 23 to 29 s for 2,400 homes.

| after the gate | |
|---|---|
| 1.5 s | the cut |
| 6.2 s | another coordinator leads |
| 10.6 s | five cells move to their standbys |
| 13 to 20 s | three of those concentrators first dial the lost site's broker, and take 9 s to reach the other |
| 9 to 27 s | 13,000 homes move to other brokers |
| 39 s, and 49 s | the two passes end |
| 66 s | the last homes act. 97% had by 54 s |

In four cells, about 1% of the homes got the record 12 to 17 s late. That is the share whose first copy is lost, but we did not find why the repeat waited so long. Nor did we trace why one cell took 19 s for the next interval's first pass.

## What went wrong

The rehearsal had 300 homes, whose directory is one file. A large one has a folder of parts, which the machines did not unpack, so the first start failed.
