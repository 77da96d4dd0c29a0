# The limits of the system

When it is pushed, the market must be slow or stale, never wrong, and must recover by itself. An independent test pushed it on small fleets of real processes.
It was wrong in two ways: [late credits](../bugs/LM1-late-credits-trickle.md), which are partly fixed, and [a fifth of all packets lost](../bugs/LM3-heavy-loss-moves-the-price.md).
It recovers too slowly from [a day's outage](../bugs/LM2-a-days-records-go-out-one-by-one.md).

## How it was run

The servers were the product's own commands, in a network namespace. Homes were the swarm's, with 1% emulated, unless a row says *emulated*.
The deadline was the default, and the period mostly 60 or 100 s. The commit was 34d21b08 unless a row names another.

- `nft` dropped packets, and `tc` shaped each line, with a queue of 0.1 s. The 60 ms round trip was only added to messages, so TCP retried sooner than on a real line.
- A slowed server was stopped for most of each 0.1 s. It overruns by about 3 ms on each core, so the shares below are nominal: a broker with 0.5% really had 0.14 of a core.
- An interval was *right* if its price was within 0.5% of the tester's own solver on all healthy bids, 99.5% of the healthy agents got a fresh setpoint, and those balanced.

Two or three runs shared four cores of a busy machine, and most rows are one run. So the times only show the order of things.

## More homes for each server

| pushed | intervals | outcome |
|---|---|---|
| 5,000 homes and 2% churn. Every server has 5% | 2 | Both were stale at the deadline |
| The same, but only one broker is slowed, to 3% | 2 | Right after 127 s. The overdue next one was stale, with `too_little_cover`, which was not traced. A cell moved three times, which can't mend a broker |
| Half of 1,500 emulated homes return 14 s before a gate, at brokers with 0.14 of a core (10b8fdf0) | 1 | Right after 13 s |
| The same with 0.085 of a core, which runs only twice a second | 1 | Right after 202 s, which was 21 s after the brokers had their cores back |
| 1,200 of 3,000 homes of the swarm return likewise, at brokers with 1.2% (10b8fdf0) | 2 | **128 were left out, and the price was 6% low.** In the next, 43 that had been off had no setpoint |

The last row is only a lead. All those homes were the swarm's, which gives up a login after 3.5 s, where a real home waits 15 s. The tester's switch for their power may have cost the setpoints.
Neither was proved, and emulated homes showed neither.

**Starved homes** are left out sooner than [the rule of doubt](doubt.md) suggests. A home that reads its bids over a quarter of a period after the gate refuses, with `missed_the_gate`, and a refusal counts as proof.
With a period of 40 s, 87 of 800 starved emulated homes were left out of a fresh record so. On full cores, 795 of 3,000 were, probably for the same reason.
Such a home has stalled for 10 s, or 30 s at the default period, so no promise is broken. But a benchmark of emulated homes with a short period will meet it.

## Thin lines

Each run changed every cell's directory 6 s before each gate.

| pushed | it stands for | intervals | outcome |
|---|---|---|---|
| Each broker has 33 Mbit/s for 2,500 homes | 7,500 homes on 100 Mbit/s | 2 | Right after 35 and 29 s |
| The same with 15 Mbit/s | a broker whose partner is down | 1 | Right after 89 s, without 8 healthy homes. Most homes left a broker that "does not answer" |
| One concentrator has 8 Mbit/s for seven cells of 600, with churn and jumps (10b8fdf0) | 50,000 homes on 100 Mbit/s | 2 | Fresh after 109 and 194 s, and no healthy home was left out. The run was stopped before its prices were judged |

## Real loss

The share is of the homes' packets, each way.

| loss | fleet | intervals | healthy homes left out, at most | outcome |
|---|---|---|---|---|
| 3%, and every server has 6% | 2,000, with churn | 3 | none | Fresh after 118 to 213 s. Its prices were not judged |
| 10% | 5,000, with churn | 2 | 0.2% | Right, after 6 and 47 s |
| 15% (10b8fdf0) | 2,000, with churn and jumps | 4 | 0.2% | Right, after 22 to 45 s |
| 25%, for a tenth of the homes | 2,000 | 3 | 0.15% | Right |
| 20% | 2,000 | 5 | 1% | **One price was 1.5% low** |
| 24% | 2,000 | 3 | 0.4% | Right |
| 25% (bb538cf4) | 1,000 emulated | 3 | 0.5% | Just right, after 177 to 201 s |
| 27% | 2,000 | 2 | 0.5% | **One price was 0.9% low** |
| 30% | 2,000 | 2 | | Both were stale |

## A hundred joins a second

7,000 homes joined by invitation in 70 s, through `enroll serve`, while 16 hosts of ten homes cleared every 30 s. The fleet split into cells on the way.
All seven intervals were right, and took 1 to 8 s. Every join was answered, in 6 s at the median, 30 s for 99%, and 93 s at worst. The joining homes and another run shared the service's cores,
so that does not test the documented 2.5 s. Those homes never started.

## A day's outage

| pushed | outcome |
|---|---|
| The market begins 288 intervals late, with 5,000 homes | 2 s for each missed record |
| The same with 600 emulated homes, on two full cores | The next interval was stale |
| 2,000 homes lack 288 records, and their concentrators start 20 s before a gate, with 40 Mbit/s for 1,000 homes | Fresh after 100 s, with every home |
| The same with 6 Mbit/s, which stands for 17,500 homes on 100 Mbit/s. They start 100 s before the gate, and a fifth of the homes return after that | Stale. A day's records need about five minutes of such a line |

## An outage in a peak event

Two fifths of 3,000 emulated homes lost their uplink as they acted. Their credits took three records, at 256 runs of agents each. With the fix, at bb538cf4, one record credited all 1,189.
The eight hours that remain at 400,000 homes are worked out, and were not run.

## What was not tried

- Recovery was seen only where a row says so. The runs that ended stale were not played on with the load taken off.
- Loss of 1%, loss on the servers' own lines, a slow coordinator or auditor alone, and the coordinator's line.
- Homes that join at that rate and then start, and joins in a large running fleet.
- Anything with etcd, several sites, or the look, which needs 50,000 homes.
- A home with a slow disk that catches up on a day's records across a gate. Its job to read the bids may wait behind them.
