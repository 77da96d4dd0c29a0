# What a home costs its brokers and its concentrator

## The problem

The aim was 0.5 ms of CPU a home from the gate to the last act, for brokers and concentrator together, and 0.3 ms before the gate.
A run of 5,000 homes under the swarm took 1.6 to 1.8 ms and 1.05 ms. **The aim is not met.** This entry says what was cut, and where the rest is.

    python -m benchmarks.field --swarm --homes 5000 --intervals 4 --period-s 28 --idle-s 0
    python -m benchmarks.transport.cell_wire

All figures are CPU time, from single runs on a shared machine of 32 cores with a load of 15 to 100. Load alone moved them by a third.
So small differences mean little, and shares of a profile are given where they say more. The profiles are py-spy's and perf's.

## Where the time went

| a broker, over two intervals of 28 s | share |
|---|---|
| writing to homes, of which the kernel is two thirds | 33% |
| reading, checking rights and routing | 25% |
| listing its connections for the guard | 14% |
| collecting garbage, much of it from those lists | 13% |
| Go's scheduler | 13% |

| a concentrator | share |
|---|---|
| the cell: scans of its hosts, planning, proofs and reports | 30% |
| from the socket to the cell | 20% |
| from the cell to the socket | 7% |
| the testbed's injected faults, which a deployment lacks | 5% |
| the event loop, its ticks, and samples with no Python frame | the rest |

My wrong guess was that a broker only pays for messages. The guard's lists cost 20 µs a home in every second, with their garbage.
In a real interval of 300 s that is 6 ms, or more than all the home's messages and beacons together.

## What each change gains

| change | before | after |
|---|---|---|
| A shorter way in. A `HandIn` of 80 prices | 22 µs | 15 µs |
| A shorter way out. A `Begin` | 12 µs | 10 µs |
| Two threads for a broker, against one for each of 32 cores. From the gate to the last act | 1.46 ms | 0.90 ms |
| The guard lists a quiet server less often. The lists' share of a broker, and the collector's | 14% and 13% | 6% and 9% |
| Sparse beacons. Those that a home gets in 300 s, counted on a virtual clock | 60 | 17 |
| Those two together: a broker between gates, for a home and a second | 26 µs | 10 µs |
| A concentrator collects its garbage between gates. Pauses, of 20 to 80 ms, in six preparations and ten passes | 10 | 0 |
| The same. A concentrator's memory for a home | 94 kB | 67 kB |

The testbed had been setting two threads already, so that row is a gain for deployments, and for no benchmark.
I could not tell on that machine whether four threads would end a pass sooner. Nor did I time the key exchange by itself.

All of it together, side by side, with a period of 80 s and timers around the concentrator's main calls. Both had two threads.
At that load both runs left out about 20 healthy homes in one interval, and so failed `check`.

| ms a home, before and after | the 15 s before the gate | a pass | from the gate to the last act | a whole interval |
|---|---|---|---|---|
| brokers | 0.74, 0.57 | 0.49, 0.41 | 1.00, 0.90 | 3.37, 2.36 |
| concentrators | 0.31, 0.27 | 0.42, 0.36 | 0.82, 0.72 | 1.48, 1.38 |

From a cell's first `Begin` until it had nine tenths of its bids, its concentrator used 0.47 s of CPU before and 0.40 s after, at the median.

**The way in and out.** A host's message no longer passes the relay of heads, the directory's gate or the check for a suspension, which runs
only if there is an answer to send. The budget's two system calls became one a millisecond, and can only err against the sender, by a
millisecond at most. Writes are 64 kB, and a tick scans the contacts only when one is due. Each guard still has one implementation.

**The guard.** No host can run up a debt while all the server's clients together send less than one may. The server's totals show that
for a tenth of a list's cost. A reading that is over 5 s old counts only in part, so each order is still listed that often. Listing only on
demand would save the rest, but would let a host spread its bursts. So a broker of 15,000 homes, which lists every 1.5 s anyway, gains nothing.

**Beacons.** The options were these:

| | |
|---|---|
| slow the one subject between gates | Homes of 0.3.1 leave a broker after 15 s without one. One old home would hold its cell to the old rate |
| a home unsubscribes between gates | It must then ping to keep its router's memory, and homes may send little |
| **a second, sparse subject** | Chosen. A subject that no home reads costs nothing, so the first goes on for whoever needs it |

Every beacon is on both from 25 s before the homes prepare until the record is delivered. So a home leaves a frozen broker as soon as before
when a gate is near, and within 50 s otherwise. A home whose sparse beacon is overdue goes back to the first subject, which also covers a
cell that passes to an older concentrator. The clearing's own beacons remain, so this gains nothing in the two figures of the aim.

**The key exchange.** Debian 12's Python can't name X25519, so a home takes its system's first choice. Brokers now offer no P-384, which
costs such a home one more round trip. The list names the post-quantum exchange, so that none loses it, and that needs NATS 2.12.

## What gained nothing

| | |
|---|---|
| Encoding the announcement once for all the `Begin`s | 0.51 µs against 0.55 |
| `GOMAXPROCS=1` | 0.76 ms before the gate against 0.93, and 1.0 after it against 0.9, in slower clearings |
| `GOGC=400` | A tenth less CPU, for 150 kB more a home |
| The proofs' way to the auditor | It is 1% of a concentrator, so I left it |

More were tried side by side in one run of 10,000 homes, each on one of several like processes, so that the machine's load fell on all alike.
The figures are CPU seconds in eight intervals, or in the last four for huge pages. No gain was over 7%, so none was kept.

| | with | without |
|---|---|---|
| Waiting 2 ms between reads, for larger batches | 19.6 | 19.5 |
| A flat loop that opens 128 packets, then decodes them, then hands them on, with no budgets at all | 18.5 | 19.6 |
| Huge pages for a concentrator | 8.7 | 9.2 |
| Huge pages for one of two brokers | 14.5 | 15.6 |

So the way in is not slow for its calls. The likely cause is that each home's objects are cold, which a native loop would not change.
Four threads for a broker showed no gain over two either, in one run each. The load generator was the limit there, and [a later trial](#what-the-bids-wait-for) did show one.
In a broker's profile, matching subjects is 4.5%, checking rights 2.5% and write deadlines 2.8%. Writing to homes is 40%.

## The distance from the roofline

The rooflines are estimates: a message's share of the system calls and TLS, its seal, and its codec.

| | now | roofline | what is between |
|---|---|---|---|
| a concentrator, a `Begin` out | 10 µs | 4 | twenty calls of Python |
| a concentrator, a `HandIn` in | 15 µs | 6 | likewise |
| a concentrator, a pass | 0.36 ms | 0.04 | the cell's bookkeeping, and six or more messages where 2.5 would do |
| a broker, a message | about 40 µs | 13 | two goroutines are woken for each, and touch a connection that is cold |

A cell's 2,500 `Begin`s and bids spend 63 ms on this way, against 85 before. In a whole run, with longer ladders and cold caches, it is
about twice that. One flat loop, or a native one, could save up to 38 ms more.
It would need a second copy of the rules for sessions and budgets, so I did not build it.

No setting that I tried makes a message much cheaper, and an interval has about 25 for each home. So the brokers alone stay over the aim until
there are fewer: seeds that last, and fewer echoes and asks. Homes that dial their concentrator cost 1.8 times less in a prototype.

## A second profile

    python -m benchmarks.field --swarm --homes 10000 --intervals 5 --period-s 15 --idle-s 0 --seed 5

These are single runs on 14 busy Xeon cores, with 1.75 passes in the mean interval. The brokers were sampled by perf, and the concentrators by a timer on their CPU time.
Totals move by a tenth with the machine's load, so each gain is that of the functions that it touched.

| messages for a home | out | in | between homes |
|---|---|---|---|
| a pass | 1.06 `Begin`, 0.57 `Ask`, 0.79 `Echo` | 1.0 bids, 0.22 branches, 0.29 keys, 0.17 empty, 0.76 `Echo` | about 0.7 `Branch` |
| the record | 1.16 `Commit`, 2.9 notices, 0.16 `Masses` | 1.0 `Acted`, 0.09 asks | about 1 `Ratio` |
| the preparation | 1.13 `Prepare`, 0.33 `Echo` | 1.11 `Ready`, 0.33 `Echo` | seeds for the 2% that restarted |

So a pass has 5.6 messages, of which 2.8 carry the bid and the row. The rest find and repair the dead, and come while the machine is otherwise waiting.

| µs for a home and an interval | before | after |
|---|---|---|
| The guard lists a server only as its totals grow: the lists | 59 | 28 |
| The same: Go's collector | 85 | 53 |
| A bid's key comes from a list that is kept with the cell's directory | 29 | 10 |
| A draft hashes no edge. An examination looks up the few that it needs | 40 | 27 |
| The search for islands stops where it meets the mainland | 12 | 7 |
| The cells' masses are added up once: an `AskMasses` with 161 cells, timed alone | 294 | 2 |

**The guard.** Its lists went by the second, so a slow clearing paid for more of them. It now lists by one order when that total has grown by one home's limit,
and by ten messages for each connection. A reading that is over 5 s old counts only in part, which is why it used to list while all was quiet.
It now reads the last lists' connections one by one instead. A large server thus finds a new flooder after ten messages for each connection, and not at its next look.

**Proofs wait for the crowd.** A cell checked each batch as it filled, and only then sent it to the auditor. That was 35 µs a home in the midst of reading its bids,
and the time for dead homes counts only once seven eighths of those are in. A full batch now goes at once, and is checked while the cell waits. It saves no CPU, and I did not time it alone.
A false proof makes a replica drop its whole batch, and the cell sends the true ones again when the replica says that it lacks them.

### All of it, at 50,000 homes

    python -m benchmarks.field --swarm --homes 50000 --intervals 3 --period-s 15 --idle-s 0 --seed 4711

These are three runs of 40a6de3a with these changes and without, in turn on 32 AMD EPYC cores. Other tenants slowed the first run without. `check` was clean in all.

| | without | with |
|---|---|---|
| brokers, ms a home from the gate to the last act | 0.52, 0.46, 0.46 | 0.43, 0.42, 0.44 |
| concentrators, likewise | 0.47, 0.38, 0.38 | 0.38, 0.38, 0.37 |
| both, before the gate | 0.71, 0.68, 0.70 | 0.71, 0.65, 0.65 |
| the slowest interval, in seconds | 10.2, 6.2, 6.2 | 6.0, 7.1, 6.5 |

So the brokers gain about 7%. The concentrators' gain is within the noise, and **no interval is measurably sooner.**

### The rooflines, and what is between

| µs for a home and a pass | now | roofline | what is between |
|---|---|---|---|
| a concentrator | 300 | 40 | reading and opening 80, the cell's answer to each message 55, sending 40, proofs 35, drafts 15, reviews of the debts 15, the testbed's faults 10 |
| a broker, for each message | 30 | 13 | the kernel has 9. NATS matches each subject and checks each right afresh, and sets a deadline for each write |
| a replica's workers | 83 | 30 | the equation 20, its hashes 10, two seals 23, the home's traits 10 |

No entry is over a fifth of its role, and opening a packet takes 6 µs in a run against 1.5 in a loop. **So the aims of 0.5 and 0.3 ms can't be met by tuning.**
With these brokers, the ten messages from the gate to the last act cost 0.3 ms there alone. Homes that dial their concentrator remain the one large step.

| not built | why |
|---|---|
| Only one replica checks the proofs, and another asks for them if it must take over | It saves two thirds of the workers' 0.22 ms, and 1.7 GB a pass at 400,000 homes. But losing that replica would cost a pass about 1.5 s, by arithmetic, and cells would have to know which it is |
| The cell trusts the auditor's check | A lying auditor and one home could then make a false total |
| HMAC from `cryptography`, or from two hashes | 1.6 and 1.5 µs against 2.2, three times a proof |
| No echoes while a cell's bids are in a queue | My wrong guess. Under overload a cell already sends only about 170 a second then, and 950 afterwards |

### Overload

The same fleet on two cores is as loaded as 160,000 homes on 32. An interval of one pass committed after 8.4 s, and one of two after 11.4 s, with no more messages in a pass than above.
Two things grew. Every home asked for the masses, since the ratio came late. And in the first interval the leader moved a cell from a concentrator that was only busy, which made it take 26.5 s.

## What the bids wait for

At 400,000 homes, seven eighths of a cell's bids took 0.6 s, and we blamed the concentrator's one thread. **That guess was wrong.**
A timer on its stack showed it busy for 0.23 s of those 0.62 s. The broker was the narrowest stage, since its two threads served two cells.

    python -m benchmarks.field --swarm --homes 10000 --intervals 7 --period-s 11 --idle-s 0 --seed 6

This fleet has two brokers of 5,000 homes, as the large runs do. The machine had a load of 50 to 75, so each trial was side by side:
one broker or two concentrators had the change, in the same run as the others. On so busy a machine more threads also win a larger share of the cores, which flatters them.

| a broker's threads | from `Begin` to seven eighths of the bids: the mean of each cell | the broker's CPU in the run |
|---|---|---|
| 4 against 2, with seed 5 | 0.43 and 0.46 s against 0.58 and 0.59 | 26.5 s against 23.2 |
| the same with the brokers swapped, and seed 6 | 0.40 and 0.36 s against 0.52 and 0.53 | in a third run, 29.0 s against 25.8 |
| 8 against 4 | 0.49 and 0.50 s against 0.51 and 0.48 | 35.5 s against 31.7 |

**So a broker now has four threads,** or one for each core if those are fewer. That buys 0.14 s for 13% more of its CPU, and so moves away from the aim of 0.5 ms.
More threads also speed the logins after a lost broker. In one run each, the last came after 9.2 s with six, and after 13.5 s with two.

| other changes | before | after |
|---|---|---|
| An edge's hashes are compared once for each answer, and a plan's edges are numbered as arrays. A cell's CPU between two passes, which is mostly a draft | 64 ms | 40 ms |
| The majority's clock is found with arrays. 2,500 clocks, timed alone | 0.21 ms | 0.11 ms |

Together they save a concentrator about 4%, which is near the noise. A draft matters more than its share, since one that is made after the gate holds up its cell.

| what gained nothing, or was not built | why |
|---|---|
| Fewer checks and calls for each packet, in six places | A `Begin` took 10.2 µs against 9.9, and a `HandIn` 14.8 against 15.1, with both versions on one core |
| `GOGC=400` or `200`, so that fewer clearings meet a broker's collector | Beside the default, over 11 intervals, most bids took 0.46 s against 0.48, and 0.54 against 0.53. The acts were no sooner, and the peak of memory was 1.6 and 1.1 GB against 0.8 |
| Cells of 1,250 homes | Most bids took 0.21 to 0.40 s against 0.30 to 0.45, in one run each with four threads for a broker, and the passes were no shorter. They wait for slow disks and dead homes |
| Sealing each `Begin` before the gate | It holds the ladder, which the look chooses. The seal itself is 0.6 µs when warm |
| A native way in and out | By arithmetic it saves a cell about 0.06 s an interval, in stages that are not the narrowest. It would need a second copy of the rules for sessions |
| Checking proofs on another thread | They take 60 ms, and are already checked while the cell waits. Only half of that is native code |
| Messages under 512 bytes | NATS writes a message's first 512 bytes by themselves, and such pieces were 29% of its writes. But no row fits, nor a `Begin` with its ladder |

### On one machine, the cores are the limit

With 50,000 homes on 32 cores, every role wants its CPU in the same second and a half. These are the cores that each used while the bids came, in three runs of a981a94e
that lost 110 to 150 core-seconds to other tenants. Another 40 to 80 threads were waiting for a core.

| the load generator and emulators | brokers | concentrators | the auditor's workers |
|---|---|---|---|
| 10 to 15 | 7 to 8 | 4 to 7 | 1 to 4 |

So most bids take 1.1 to 2.2 s there, against 0.4 s with cores to spare. A broker's threads made no clear difference: after the first interval,
the clearings took 5.6 to 6.1 s with four, and 6.0 to 6.6 s with two, in one run each. Four cost the brokers 0.63 ms a home after the gate, and two 0.55.

### What that costs

    python -m benchmarks.field --swarm --homes 50000 --intervals 5 --period-s 15 --idle-s 0 --seed SEED

These are three runs of each commit in turn, on 32 EPYC cores, with the seeds 3223, 23143 and 29889. Other tenants slowed the first run of 8b08a12e most.
The later commit also has changes to the waiting rule, the look and the delivery, so its shorter intervals are not this entry's alone.

| ms a home | 8b08a12e, with two threads | 9dda3a46, with four |
|---|---|---|
| brokers, from the gate to the last act | 0.58, 0.47, 0.45 | 0.51, 0.50, 0.52 |
| concentrators, likewise | 0.49, 0.39, 0.38 | 0.38, 0.41, 0.40 |
| both, before the gate | 0.63, 0.72, 0.73 | 0.76, 0.86, 0.82 |
| the slowest interval, in seconds | 9.1, 8.5, 6.4 | 5.9, 6.2, 6.1 |

In the two quiet pairs a home costs more CPU than it did, and the concentrators show no gain. **Both aims are still missed.**
