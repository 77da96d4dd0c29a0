# Delivering a record in one far trip

## The problem

The aim is 0.7 s from the commit to the last healthy home's act. A far home needs 0.4 s of that: 0.1 s for the signature, the append and the
way to its cell, and 0.3 s for its line. With 1% of messages lost, 4,000 homes of 400,000 lose the record in every interval.

At 134c14e6 the last act came after 1.5 to 3 s at 50,000 homes. `python -m benchmarks.field.last_acts RUN` names the last homes of a run.
They were neither far nor slow. They were ordinary homes whose record had been lost, and a loss was told from silence. This is one
cell of a run of 20,000 homes on 14 cores, with timers in its `Delivery`:

| seconds after the commit | the cell | its CPU so far |
|---|---|---|
| 0.10 | gets the record | |
| 0.24 | has sent 2,500 `Commit`s, and reads the first answer | 98 ms |
| 0.74 | has seven eighths of the answers | 227 ms |
| 0.96 | has waited a quarter longer, and sends 102 homes three more copies | 242 ms |

So the last home waited for all the others' answers, which cost more than their records, and then for a quarter of that time again.
Any slow process stretched both. From 76 to 841 homes of a cell also passed for far, since their trips were timed in a queue.

My wrong guess was the leader's hand-over. A record of 400,000 homes has 16 kB. The leader parses it in 6 ms, and a concentrator cuts its
cell's excerpt in 2 ms. There is nothing worth preparing before the record exists: `Delivery` takes 3 µs to make a home's `Commit`.

## The options

`python -m benchmarks.alternatives.fan_out` times a real broker with 2,500 TLS connections. These are medians of nine rounds, on a busy machine.

| way | the broker's µs a home | verdict |
|---|---|---|
| a record of 2.1 kB to each home | 38 | As before. It needs the answers |
| four records to each | 62 | It needs no answer, but a cell sends 21 MB for 5 |
| **a record and three small notices to each** | **39** | Chosen. The broker writes the notices with the record |
| one publication that the broker fans out | 31 | Rejected, see below |
| the same, with three notices | 53 | |
| an `Acted` from each, of 1.2 kB | 22 | |
| a small answer from each, with the `Acted` later | 18 more | Rejected. The last home would still wait for all the answers |

**A fan-out saves little,** because a broker's cost is the write to each connection. It would save the concentrator about 40 µs a home. But
the signature is not enough. The threat model shows a broker nothing but who talks, and any member may read any cell's subject, while an
excerpt lists who is away. So it needs a key for the cell. A `Commit` also binds "this is the newest" to one life of one host, and bounds
that host's clock, and both would need another way. Homes of earlier releases would keep the sealed sends alive beside it.

**A smaller message** would save a system call only under 512 bytes, I believe, since the broker makes about two writes for a record.
The generators' lines alone are 720 bytes, and the signatures cover them. Compressing against the last record leaves 1,060.

## The design

- **Three notices follow each record.** A home that gets one without the record asks twice, and each ask gets the same `Commit` again.
  Neither end needs a timer. Far homes get copies in place of the notices, since their round trip would end at 1 s.
  By arithmetic some home of 400,000 loses all of that once in 220 intervals. With two notices it would be once in three.
- **Answers are held back,** at first for 0.25 ms for each host of the cell and [now for 0.75](#the-tail-at-400000-homes), since no loss has to be told from them. Each says how long ago its host
  acted, so an interval's times now end with the last act, and not with a slow disk's sync.
- **Silence is only the fallback,** for a lost answer and for homes of earlier releases, which skip the notices.
- **Its waits grow with the time that the answers take.** They were fixed at first, and a run of 200,000 homes on one machine suggested that
  repeats then fed its overload. I did not measure what the change gains.
- **A home acts on the same bytes as before,** and saves them in the same order. So nothing changes for a crash.

Four timing constants went: the quarter, the time within which two `Commit`s counted as one, and those of the ratio and the large copy. One came.
A home now skips only an exact copy, and starts no answer while the same one waits for its disk.

## What it gains

These are the ranges of three runs of each, in turn on 32 idle AMD EPYC cores, just before and just after the notices and the held answers.
The two were not timed apart. Every interval was fresh, and `check` was clean.

    python -m benchmarks.field --swarm --homes 50000 --intervals 3 --period-s 18 --idle-s 0 --seed 311

| | before | after |
|---|---|---|
| seconds from the commit to the last act, in the first interval | 1.26 to 1.80 | 1.03 to 1.16 |
| in the other two | 1.03 to 1.39 | **0.74 to 0.92** |
| to the median act, in those two | 0.37 to 0.45 | 0.38 to 0.45 |
| brokers' and concentrators' CPU ms a home, from the commit to the last act | 0.30 to 0.31 | 0.22 to 0.24 |
| in the 4 s after the commit, which reach into the next preparation | 0.47 to 0.61 | 0.53 to 0.70 |

So work has moved behind the last act, and none has been saved. The notices cost a concentrator three more seals a home.

## The tail at 400,000 homes

There the last home acted 1.0 s after the commit at the median, and up to 2.0 s. The median cell was done after 0.55 s, which is near the
far homes' limit, since signing and the append take 0.16 s. So the time was a few machines', and on those every home was late.

I put timers in one such machine's processes: 5,000 homes, two concentrators and a pair of brokers, on quiet cores. With one broker the concentrators' times were the same.

| ms after the commit | a concentrator | |
|---|---|---|
| 25 | gets the record | |
| 43 | has made 2,500 `Commit`s | |
| 80 | sends the first | It has spent 33 ms in the testbed's wires |
| 190 | has sent the last, with 130 ms of CPU | The near homes have acted by 210 |
| 150 to 230 | answers about 25 asks | Those homes have acted by 270 |
| 360 | | The far homes act |

So lost records cost only 60 ms, and were not the tail. The tail came when the broker fell behind. Until the last act it spends 0.16 ms a home.
The records explain under half of that, and I put the rest down to the homes that start again.

Each change was timed by itself, by switching it from one interval to the next, or from one broker to the other, within one run on a busy machine.
Every run was fresh throughout, and `check` was clean. The figures are seconds from the commit, and medians unless they are ranges.

    python -m benchmarks.field --swarm --homes 10000 --brokers 2 --intervals 17 --period-s 12 --idle-s 0 --seed 5 --spare-servers

The *starved* runs had seed 6, 15 intervals and no period, and were held to three cores.

| change | what was timed | intervals each | without | with | verdict |
|---|---|---|---|---|---|
| Records go out 128 at a time | the last far home | 8 | 0.40 | **0.38** | kept |
| the same on six cores, with no period | the last home | 8 | 0.42 to 0.98 | 0.46 to 0.91 | no gain without spare cores |
| Answers are held for 1.25 s, against 0.63 | the last home, starved | 7 | 2.14 (1.62 to 2.80) | **1.41** (1.31 to 1.69) | |
| for 2.5 s, against 1.25 | the same, in another run | 7 | 1.49 (0.99 to 1.78) | **1.29** (1.13 to 1.59) | 1.9 s was chosen |
| A broker has four threads and `GOGC=400`, against two and 100 | the last near home | 16 | 0.38 (0.29 to 0.73) | **0.30** (0.23 to 0.38) | the threads were kept |

**The answers were the largest part of a long tail.** Once a delivery outlasts the hold, the first homes' answers cost the broker as much as the
records that are still queued. Below that the hold changes nothing. The hold of 1.9 s was not timed itself. By arithmetic, with 2.5 s a concentrator would
seldom be idle for long enough to collect its garbage in a period of 15 s. The hold delays the ratio and the receipts by as much, and no act.
Generators' hosts answer at once, since their silence raises an alarm after 2 s. A cell now prepares only once nearly all have answered, since the others would need new seeds.

**I suspected the broker's garbage collector.** It runs once an interval for 0.2 s, and fell in the delivery in about 3 intervals of 17.
But with four threads, [`GOGC=400` by itself showed no gain](cost-of-a-home.md) in 11 intervals, and doubled the memory.

Two designs were not built. Sending the unsigned record while the auditor signs would leave a release of under 512 bytes, and so one write for
two. I estimate that at a sixth of the broker's work in a delivery, for a second way of accepting a record. Sending the notices after all
the records would only add a write for each home, since the last homes are those that wait for a notice.

## Overdue intervals and outages

With 40% of the homes frozen and the market behind, records listed 32 to 78 homes that had acted as idle, and only 89.5% had their own price.

| cause | remedy |
|---|---|
| A cell gave its total while a participant's answer was still lost | A bid without that answer shows the loss. The cell asks at once, and its total waits for `silence_s` at most. An ordinary interval has no such host |
| The frozen homes counted as a crowd, so each answer to a repeat put off the next repeat and the ratio, by up to 6 s | Hosts that were absent from the pass make no crowd |
| The next pass spread the ratio at once, along chains of the hosts that had answered, which were none | It is spread once nearly all have answered |

The simulator shows the first and the third. I inferred the second from the code, and from the count: 2% of 2,400 lost answers is what one round of repeats leaves.
Asking every host at the pass's start would have doubled the answers, since in an overdue interval none has come by then.

    python -m benchmarks.field --swarm --homes 7500 --intervals 7 --period-s 4 --idle-s 0 --seed 5 --kill carrier --down-for 4 --min-share 0.45

| one run each | homes wrongly listed as idle | with their own price, in the worst interval |
|---|---|---|
| before | 1 | 84.0% |
| with the first remedy | 0 | 94.6% |
| with all three | 0 | 98.7% |

The last run also had other changes of that hour, and single runs vary much. **The target of 99% is still missed.** A home behind a broken chain asks after 4.5 s,
and I believe that the next record sometimes comes first. The first run also failed for 897 homes that `not_acted` lacked. The swarm saves its acts only once all of a process's homes
have had the record, so I take those for acts that a frozen process lost.

## What is left

- **The aim of 0.7 s is not met.** The last homes are ordinary ones, and the median is no sooner, so the queue of first copies now sets the time.
- **The aim of 0.12 ms of CPU a home is not met,** and can't be with these brokers. The record, the answer and the ratio are three messages
  of 40, 22 and about 60 µs there, and the concentrator adds roughly 45, 40 and 20, by single runs on a busy machine.
- **Restarts are in the way.** The standard faults start every crashed home again just as the record comes. A restart takes tens of packets,
  so 2% of the homes cost the brokers about as much as all the records. Putting their handshakes off would only suit the benchmark.
- **A record of over 32 kB goes to a concentrator once,** and again only after a second. That is from about 800,000 homes.
- **Lost packets were not measured.** This machine's kernel has no `netem`. TCP loses no message, so there the notices can only hasten a
  retransmission, and a home waits for that.

## One ratio a home

Each home passed the ratio to three neighbours, from eight first hosts. Passing it to one leaves a ring, which the first dead home breaks.

| option | messages a home | |
|---|---|---|
| three neighbours | 3 | hardly any home has to ask |
| two | 2 | not built |
| the cell tells every root, and roots their children | 1 | not built: a quarter of the homes would have it from the cell, and old hosts don't pass it that way |
| **one neighbour, and the cell starts the ring again at every eighth home, and behind each that has not answered** | 1.125 | chosen |

By arithmetic, 1% of loss leaves about 4% of homes to ask their cell, which they do after 2 s and 1 ms for each host of the cell.
So all still work out the price. With intervals back to back, a few whose ask is lost as well may be overtaken by the next record.
