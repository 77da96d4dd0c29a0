# The work that overload makes

## The problem

With [doubt](doubt.md), 50,000 emulated homes on full cores got the right price, but a pass took 49 to 60 s, and a home sent 40 to 42 messages where about 10 are needed.
We counted every message by its kind and second, and sampled each process's stack, with 9,000 emulated homes on four cores of a shared AMD EPYC machine.

    python -m benchmarks.field --homes 9000 --emulators 5 --intervals 3 --idle-s 0

At 34d21b08 the first interval took 121 s in two passes, and the second 83 s in one. Reading, proving and following a bid were 15% of the homes' CPU. The rest was mostly messages.

| what was sent | why overload caused it |
|---|---|
| Echoes, 640 a second for each cell, and as many answers | They went on at that rate for the whole wait. In one stretch of 3 s no home did anything else, and the cores were still full |
| Asks for a bid, at least 9 a home, each answered with "not yet" | A crowd broke up once no bid had come for a second. Then every host was asked three times at once, and again every second |
| A second `Begin` to nearly every home, early asks for keys, and three records a home | Round trips are timed while the seeds queue. So nearly all homes were *far*, got copies, and were in no crowd |
| Up to 15,000 echoes a second at the end of the bids | A host that was 0.13 s late was a suspect, and its twelve neighbours were sounded. Their answers were late too |
| A knock and its answer, nearly 3 a home | A session was doubted 6 s after any message that had no answer |
| A question for the auditor's head every 5 s, in the first interval | With no period the auditor can't vouch for an empty ledger, so the answer never ends the asking |

A concentrator also spent a quarter of its CPU on judging, every 50 ms, whether each of 2,500 silent hosts was down.

## What was built

- **Rounds of echoes get rarer as a wait goes on,** to an eighth of the wait so far, and at most 0.4 s apart. A round vouches for the ticks until the next, so counted time is no slower.
- **A crowd that has stopped paying is scouted.** 32 of it are asked. While those show that a third of the cell is at work, the rest are left alone. If they show lost messages, it breaks up at once.
- **A slow crowd takes in the other debtors,** and its last eighth is left alone while it still pays. So nobody is judged before it has been asked.
- **At most an eighth of a cell is far,** or 32 hosts. Only a few are timed again in each round trip.
- **No ask is repeated sooner than the last round of echoes took.** More than 32 late hosts are a queue, and become suspects only once they are absent.
- **The first knock comes later in a large fleet.** A host is given up no later than before.
- A host with no record does not ask for the head while it is in a pass.
- **A crowd that was slow to bid has longer to answer its record,** by half of that time and at most 5 s. With no period, clocks are not read again.
- **A host that was sent over eight records is asked before it is sent them again.** An independent test of the limits saw 600 homes get 2 MB each after a day's outage, where 0.3 MB was needed.

No message has changed, so the swarm and older hosts need no change.

## What it gained

These are single runs of that command, timed from the gate to the commit. The rows add up, so **no change was timed by itself.** The first three had the sampler on.

| | the first interval, in two passes | the second, in one |
|---|---|---|
| 34d21b08 | 121 s | 83 s |
| few far hosts, later knocks, no questions for the head, and a first try at scouts | 91 s | not run to its end |
| and rarer rounds, and scouts that have 1.5 s to answer | 86 s | 46 s |
| 40b14437, with the rest of the crowd's rules, and the leader's wait for the missing of all cells | 58 s | 27 s |

In the last run a third interval took 69 s in two passes. `check` was clean, and every healthy home took part. A home sent 12.5 messages in an interval of one pass, and 22 in one of two.

**We have no fair comparison with 95b2a6c3.** Its one run here had a stale first interval, after 230 s, but shared its cores with a test suite. The run of 50,000 homes has yet to be made again.

With the last two changes, 5,000 emulated homes and `--real-loss 0.03` took 30 s in two passes and 19 s in one. `check` was clean, every healthy home took part, and a home sent 12.2 messages.
We did not time the old code with real loss. In the model (`python -m benchmarks.stand_ins.closing --cells 12 --intervals 1`), 40b14437 and the commit before it compare so:

| | the median cell | echoes and their answers, for a home | healthy homes left out, of 30,000 |
|---|---|---|---|
| standard faults | 14.36 s, then 14.34 s | 12.8, then 7.2 | none |
| `--trouble tcp` | 14.83 s, then 14.61 s | 20.3, then 8.9 | one, both before and after |

The simulator counts each rule in `tests/protocol/timing/test_overload.py`:

| | before | the test's limit |
|---|---|---|
| `Begin`s for 100 homes that are at work for 20 s | 202 | 110 |
| `Begin`s for 100 homes whose trips were timed in a queue | 174 | 120 |
| rounds of echoes in a wait of 14 s | 283 | 82 |
| records for 30 homes that took 6 s to bid, and take 2 s to answer | 154 | 45 |

## What failed

- **Scouts that had only three ticks more than a round.** One process of homes lags behind the others, so the crowd broke up all the same.
- **Rarer rounds alone.** The cell then sounded up to 15,000 neighbours a second in their place, since the last eighth of the crowd all became suspects.
- **Spacing asks by the oldest round that is still out.** In an outage that left a host two asks. Only rounds that have come back count now.

I had expected handshakes and logins to matter. After the start there were few, and nearly all were those of crashed homes.

## What still stands in the way

- **The bids take 17 to 24 s of a pass, with the cores full.** A home's process spends 9 ms on a pass, and a fifth or more of the machine goes to etcd, the coordinator and the launcher, which weigh more on four cores than on 22.
- **The dead then cost up to 16 s more,** with the cores half idle. Their silence counts from the last bid of the queue, as [the rule](doubt.md) says it must.
- On full cores most homes still ask for the masses, since the ratio's chains are slower than their 4.5 s. That is up to 2 messages a home, and a fix must change the swarm too.
- Back to back, every queued home seems to have a slow disk, and is told of the gate.

## The plain cost of a home

We sampled a concentrator under the swarm, with 5,000 homes on the same cores. **Nothing was built, since the profile is flat.**

| a concentrator | share |
|---|---|
| from the socket to the cell, and the cell's work on each message | 34% |
| from the cell to the socket, of which sealing is a sixth | 18% |
| verifying proofs | 6% |
| planning | 6% |
| reports to the leader | 4% |
| the testbed's injected loss | 3% |

No one function has over 4%. A native path for sessions would leave the cipher and TLS, and by these shares save under a fifth. A coordinator that runs 2,500 hosts itself
spent 32% of its CPU on its health file, since it counts its hosts twice for each. That was left too.
