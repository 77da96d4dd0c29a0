# Floods: a budget for each host

An enrolled home has valid keys, so the links let it in. What can it do to the others?

## Before and after

312 agents on seven hosts, a gate every 2 s and a deadline of 10 s. After the first interval, one home's host
is replaced by `tests/findings/flooder.py` (with other payloads for the `Hello` and the silent rows), aimed at the
coordinator or at all six other hosts, for up to 19 s.
Single runs over loopback, on a shared 32-core machine with a load of 3 to 34. CPU is the busiest victim's.

| the home sends | to | fresh of 9, before | CPU | fresh of 9, after | CPU |
|---|---|---|---|---|---|
| nothing | | 9 | 3% | 9 | 3% |
| nothing, and never reads | coordinator | 9 | 3% | 9 | 3% |
| tiny valid messages | coordinator | 9 | 98% | 9 | 16% |
| | hosts | 7 | 98% | 9 | 17% |
| valid messages of 60 MB | coordinator | 9 | 94% | 9 | 16% |
| | hosts | 0 | 94% | 9 | 17% |
| undecodable frames | coordinator | 9 | 93% | 9 | 4% |
| | hosts | 2 | 96% | 9 | 6% |
| forged directories of 100 bytes | coordinator | 0 | 97% | 9 | 16% |
| `Hello` with 4,096 genuine records | coordinator | 0 | 97% | 9 | 18% |
| a new link, again and again | coordinator | 9 | 58% | 9 | 20% |
| | hosts | 9 | 46% | 9 | 24% |

Afterwards every victim of a flood cut the home off, and no other agent was left out. Most of the CPU that is
left is the 2 s that a host may overspend. The 60 MB frames cost a victim about 60 MB, before and after: a link
holds one frame at a time.

## The choices

**Count CPU time, not messages or bytes.** The two worst floods were few bytes and few messages, each costly to
check. Rates that let a stand-in of 400,000 agents through would not have noticed them. Counting refused messages
fails both ways: honest peers cause some, and most floods above cause none.

**End a turn by the clock.** A link used to be read for 4,096 frames before the next had its turn, and one of
those `Hello`s takes most of a second. A turn is now 10 ms, or one message if that takes longer.

**Let the node's own sending pay.** With two hosts, one honest neighbour is all of a host's traffic, so no fixed
small share is safe. Rounds go in step, so what a node sends is a fair measure of what it should hear, and an
idle node owes a flooder nothing.

**Cut off, and don't throttle.** A throttled link looks like a stalled host, and nobody is named.

**Queue the address that a cut-off host calls from.** Only a handshake shows who calls. Refusing the address
would shut out honest hosts behind the same router, so its callers are let in 32 a second.

## How near honest hosts come

The highest debt on any node, as a share of the limit, sampled to within a third:

| run | debt |
|---|---|
| 400,000 homes on 2 hosts | 0.1% |
| 2,000 homes on 2 hosts, gossip to four | 0.6% |
| 300 homes on 6 hosts, gossip to one | 0.4% |
| 30 hosts of one agent, gossip to four | 0.4% |
| an imposed ring of diameter 8, gossip to two | 0.4% |
| 50,000 homes on hosts that differ a thousandfold, standard faults | 0.3% |
| 5,000 homes on 16 hosts, all on one core, standard faults | 0.2% |

## What it costs

A charge takes 1.4 µs in a tight loop, so I expected to see nothing. But with a charge for every turn, five pairs
of `benchmarks.clearing 50k` all took more CPU than before, by 3 to 21%, under a load that varied from 16 to 57.
The clock was not the cause: the monotonic one cost about the same as the thread's. A link now reports only once
it has used 2 ms. Four pairs of runs, side by side on the same 16 cores, with 25,000 homes and standard faults:

| | CPU for each home and interval, ms | median clearing time, s |
|---|---|---|
| without budgets | 0.205, 0.209, 0.202, 0.235 | 0.84, 0.90, 0.86, 0.95 |
| with | 0.212, 0.212, 0.215, 0.239 | 0.86, 0.86, 0.94, 0.98 |

That is about 3% of CPU. The difference in clearing time is within the spread between runs.
