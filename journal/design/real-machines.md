# Measuring on many machines

The aim was a run on 1,000 one-core machines that are paid for by the minute, and to which little can be sent or
from which little can be fetched. The figures of the runs are in docs/real-machines.md.

**Bids are made where they are used.** Feeds for 400,000 homes are hundreds of megabytes. Making the whole
fleet's bids from the recipe and keeping one host's share takes about 2 s for 10 intervals, and the kit for 1,000
machines is 270 kB. That needed the recipe apart from the Parquet and SciPy code, whose libraries (325 MB) are four
times the rest of the bundle. If a machine drew other bids than the scenario's, `check` would fail on its setpoints.

**Results are not rounded.** Packing a host's journal with LZMA gives 72 kB for 400 agents and 10 intervals. Fetching
the machines in groups was simpler than packing harder.

**Clocks are measured, not trusted.** The machines were up to 107 ms apart, against a median clearing time of
340 ms, and `check` calls any act before its record's commit a broken promise. A record's times are hashed, so it is
the hosts' times that are moved, onto the signer's clock. The worst time then agreed with the leader's own
measurement to within 10 ms, and to within 40 ms with 60 ms round trips.

**Kills come from inside.** A clearing lasts a third of a second, so an order from outside would mostly miss it.
The leader kills itself as it calls the roll of the exact pass: 1.09 s after the gate, with 60 ms round trips.

**A wrong guess.** When the leader's machine was destroyed, five intervals in a row went stale. The first suspects
were name lookups and ledger calls that hung on the lost machine. The logs showed a new leader after about 5 s, and
the hosts' journals showed the cause: an exact pass of 972 probes after a price jump, which took 3 s, where each
overdue interval had 2.5 s left. The same pass had been making every sixth interval five times slower than the rest.
With a second scouting pass after a wrong guess, the 20,000-home run sent 14.7 kB a home instead of 40.7, though
other changes landed between the two runs.

## What 1,000 machines showed

The same commit was rehearsed on 20 machines first, and needed no change. The median at 50 homes a host went from
0.32 s to 1.91 s, and from 1.70 s to 4.62 s with 60 ms round trips. There were more passes (2.7 against 2.2) of more
rounds (15 against 11), and with the long round trips the open rounds took 0.95 s a pass.

**Among 1,000 machines, some link is often dead, and that sets the worst time.** A host waits 2 s for a silent
neighbour, and the roll call waits for that host. The coordinator remembers a silent *host* for the rest of the
interval, but at that commit nobody remembered a silent *link*, so the 2 s were paid again in every pass. The coordinators' logs show
it in 18 of 27 passes at 400,000 homes (intervals of 7.5 to 8.4 s for three passes, against 2.1 and 2.7 s once it
stopped) and in all 13 logged passes of the first run with kills, which came within 0.7 s of its 25 s. We infer the dead
links from that exact wait and from the cluster's monitoring; hosts don't log whom they waited for. Remembering silent
links from pass to pass should save most of it. A later commit [does that](stalled-hosts.md), but has not run on many machines.

**A wrong guess.** The first run with kills broke promise 5, because one machine's tunnels had failed. When the monitoring
stopped listing that machine we ran it again. But it lists only peers that were recently sent to, and the machine was still
cut off, so the second run broke the promise in the same way. Replacing the machine first would have been right.
Both runs are in the table.

**The testbed should not wait for ever.** A coordinator's machine that never hears from 90% of the hosts waits until
its timeout, and the next run's ledger can't be founded without it. That idled the whole cluster for nearly two minutes.

## Cells on real machines

The aim was 400,000 homes on their own connections, on 340 cores, in 40 s. The first run took 51 to 87 s, and [the third](../../benchmarks/results/field-machines.json) 30 to 55 s.

**Keys are made where they are used, too.** A home's key in the testbed is derived from the authority's. So the directory can list 400,000 exchange keys without one folder being written,
and each machine writes its own 5,000. Each machine also joins its homes' setpoints before it packs them, and `assemble` with `check` takes 40 s.

**Rehearsals** had 20,000 homes on four machines of four cores, which is the large run's 1,250 homes a core. Each is one short run, and they were on three different sets of machines.
The times are of a pass, from the coordinators' logs. Only the two with `silence_s` at 1 s and a spread were checked, and are in the results.

| a cell's homes on | `spread_s` | `silence_s` | a pass | healthy homes left out |
|---|---|---|---|---|
| one machine | 0 | 1 s | 21 to 52 s | none seen, but once a whole cell was given up on |
| four machines | 12 s | 1 s | 22 to 28 s | up to 6% |
| four machines, which used a third more CPU | 8 s | 1 s | 21 to 44 s | 4 to 6%, and 13% in an interval with kills |
| four machines | 12 s | 2.5 s | 23 to 27 s | about 0.2% |
| four machines | 8 s | 3.5 s | 24 to 30 s | about 0.1% |

- **Without a spread, the queue becomes the patience.** A third of the homes had replied after 4 to 9 s, since each needs all its neighbours' messages first. Every step that met a dead home then cost as much again.
- **With a spread, the first cells are too impatient.** They take their patience, 1.1 s, from idle machines, and their reports then queue behind the later cells' announcements. One such cell gave up on 675 of its 2,436 homes.
  A higher `silence_s` cures that, and is paid for in every step of the recovery. The large run took 4 s to be safe on its slowest machine, and lost at most 0.03%, so it could have done with less.
- **Lost packets were not the trouble.** The tunnels' queues dropped about 0.01% of them in the large run. Pacing within a cell was not tried.

**The worst of 160 cells is much worse than the worst of eight.** A first pass had up to five steps of recovery. The next thing to try is a shorter patience for those steps,
whose replies came within 0.2 s in rehearsals, and a spread for the record's delivery. Neither has been tried.

**A machine that is cut off costs three slow passes.** It held a quarter of eight cells. The first pass ended with too little cover after 97 s, and the two with backup neighbours took 58 and 47 s,
of which the roll call was 40 and 27 s. We infer that the patience had grown, from the queue and after the failed pass; cells do not log it. That came within 40 s of the deadline.

**Two wrong guesses.** Starting the coordinators last, as with large hosts, made homes leave their brokers, because no beacon came. And the first interval seemed to take 107 s:
with intervals back to back, the leader dated the gate from when the first cell was ready, and the generators' was ready a minute before the others. It now takes the last.

### From 87 s to 55 s

The machines had been only 55% busy, so we looked at the waits first. We logged, for each step, when each third of a cell had replied, at 12,500 homes on one machine and at 40,000 on eight.

| change | two passes, at 12,500 homes | why it helps |
|---|---|---|
| all cells begin at once, as before | 36 to 39 s | |
| each step has its own patience | 31 to 32 s | a recovery's replies take 0.1 s, and it had been waiting as long as the announcement did. Cells need no longer begin one after another, nor have a longer `silence_s` |
| a third less CPU for a home | 23 to 25 s | rounds go in one batch, idle rounds are skipped, and links tick only when something is due |
| a rush of replies shortens the wait | 21 to 24 s | homes that have all sat in one queue answer together, so a long *t* says little about the last |

At 40,000 homes that gave 36 to 37 s. Then, by varying one thing from interval to interval in a single run:

| change | outcome |
|---|---|
| the tree's rounds go by half of the announcement's patience | kept: the slowest cell's reports took 2.2 to 2.6 s, and not 3.6 to 4.7 |
| they go by the replies' spread | no quicker, and twice as many homes missed a round and had to be asked |
| the ratio is spread only after the record has had its time | kept: nine tenths had answered the record after 3.2 s, and not 4.4 |
| a cell sends a lost record again by itself | kept. It had asked the leader, which read the ledger |
| the record goes to everyone two or three times | not built. It would beat the scenario's 1% of loss, and do nothing for a real connection |

**A gain that was a loss.** We also sent the record again as soon as nine tenths had answered, every 0.15 s. At 400,000 homes a slow process is less than a tenth of a cell, so it got copy after copy.
Homes sent three more messages an interval, and the last acted 8 to 14 s after the commit. Copies are now paced by the cell's size, and those that were queued together get one answer. That saved the messages, but only about 2 s.

**Backups were dearer than the loss.** With a quarter of a cell away, the announcement took 11 s in place of 4, and one machine ran out of memory. Each pass shook hands anew with its backup neighbours, and each
emulated home kept its own copy of the long list of the absent. Yet with twelve neighbours, a quarter missing leaves five homes in a million without cover. So single homes now use backups only beyond a third,
keep those sessions for a minute, and share the parsed announcement.

**A cell blamed its homes.** In the second run a cell that had been cut off for one pass gave up on all its homes, and so invited none to the next. That left out 2,501 healthy homes, and broke the promise of participation.
A cell that loses most of its hosts now blames none. An outside test then found the reverse: a concentrator without brokers kept its cells for good, because each stale interval forgave its hosts before anyone counted them.
A host that does not answer a record now counts as silent.

**What is left** is mostly CPU: about 3.4 ms in the emulator for each home and pass, spread thinly over dozens of functions, and nearly as much again in brokers and tunnels. Native code for the busiest was worth 3%.
We would next end a step as soon as the hurried have answered, which we put at 1.5 s a pass, and give slow machines fewer homes.

## Homes on machines of their own

**The question.** With the homes apart from their brokers, 50,000 took 44 s, and the tunnels dropped packets. Is that only a short queue, which a setting on the
machines can lengthen, or does the product send bursts that no real line would carry? One machine can't say, since its loopback drops nothing.

30,000 homes were on six machines of four cores, and their brokers and concentrators on six of eight, at three sites. The code was that of d5361bbe. Each row is one run
with the same seed, on the same machines. The fleet is too small for a look, so most intervals had two passes.

| | packets dropped by the brokers' machines | seconds for each interval |
|---|---|---|
| a queue of 2,000 packets, as the machines came | 0.9% | 10.5, 6.2, 13.5, 13.1, 12.2 |
| a queue of 32,000 | 5 of 7.8 million | 10.1, 4.9, 7.5, 8.7, 10.7 |
| each cell's homes on its broker's machine | they cross no network | 11.4, 5.4, 12.2 |

So it was the queue, and homes can have machines of their own. Even with the short queue 99.99% of the healthy homes took part, and we did not see 44 s again.
That run had over 8,000 homes on each broker's machine, and this one 5,000.

**The product does not pace.** The queue that overflowed is in front of a tunnel, which is far slower than a server's own line, and a home's line gets
only one packet of a burst. Pacing would add its whole length to every pass,
to spare a queue that one setting lengthens. Paths between a data centre and a carrier were not measured.
