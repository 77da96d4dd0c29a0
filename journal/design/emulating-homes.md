# Emulating thousands of homes, each on its own connection

**The problem.** A home that is its own host behaves nothing like an agent on a large host: it has a connection and a dozen
sessions, and nobody sees it die. One process a home would stop at a few hundred homes on this machine. The benchmark that we had
put many in a process, but on a runtime of its own, with journals in memory and crashes that left the connection answering.

**One runtime.** `transport/runtime.py` is now two classes. `NodeRuntime` is all that concerns one node: links, budgets, polling and
what is dropped. `Runtime` adds a process: the lock, signals, a worker thread and timers. An emulated home is a `NodeRuntime` too, so there
is no second implementation to drift from the first.

**Saves that wait, with no thread.** A job saves the record and then moves the equipment, in one call, so the save must really block.

| option | why not, or why |
|---|---|
| the product's `FileJournal` | a file and two fsyncs for each of five entries an interval: 25 million files for 50,000 homes and 100 intervals |
| run the job at once, and hold back its result until the fsync | the home would act before its record was on disk, and `acted_at` would be too early |
| a pool of threads | an fsync serves only as many homes as there are threads |
| **a greenlet for each home that has a job, and one file that only grows** | `Store` runs unchanged, and one fsync serves every home that is waiting |

**When a crashed home comes back.** Restarting it after 0.2 s, as `run` does a process, would tell the leader of the crash, since the new
session ends the old. So it stays down until the record is committed. But the leader may not know that it went, and with intervals back to
back would close the next gate at once. So the leader asks `may_close_gate`, which is always true in a deployment. In a run it is true once every
victim has said that it has the last record. That needs no file, so it also works across machines.

## Making a town fast enough

The target was 10 s a pass at the worst, for 2,500 homes. The first runs gave a median of 8.0 s and a worst of 9.7 s, and every larger fleet
needs each home to cost less. The field (in the manual at 2374d0c) has the results. Figures here without a raw run are from single runs on a 32-core
machine that other work kept at a load of 20 to 60.

### Where the time goes

Most of a pass is spent waiting for homes that have died in silence, and [the timing rule](../../docs/waiting.md) fixes how long that takes.
With a patience of 1 s:

| wait | takes | of which the rule fixes |
|---|---|---|
| for `Present` | 3.85 s | 3.1 s. The rest is 1.5 *t* |
| for `Report` | 1.6 s | all: six rounds and a patience |
| each step of the recovery | 0.07 s, or 0.6 with a far home, or 1.25 with a dead one | nearly all |
| about ten requests to the auditor | 0.35 s | none, but each has 30 ms of delay |
| from the commit until the last home has acted | 0.6 to 0.9 s | most: the last is a far home whose `Commit` was lost |

So the worst pass is one in which two steps of the recovery each meet a home that has just died. A third passes 10 s, which happened in one of the last run's 167 passes.

| option | outcome |
|---|---|
| begin the recovery while late homes may still report | not built. It needs a second rule, and it would ask for the secrets of homes that are alive |
| a patience of 0.8 s | not tried. It would save about 1 s at the worst, but a far home's reply after one loss takes 0.8 s |
| wake the leader exactly when a wait ends, and not every 50 ms | not built. The measured waits are within 0.05 s of the rule's |
| **work out a column's seals in one array** | the auditor went through NumPy once for each host. An opening for 2,500 hosts fell from 22 ms to 0.8, and one for 400,000 homes on 32 hosts from 8 ms to 4.5 |
| **less CPU for each home** | homes in one process queue for it, and that queue is most of *t*. Above 1 s, *t* is the patience too, so each second of it adds about seven to a pass |

### What a home costs

Two runs side by side, of 1,200 homes in three emulators, on a quiet machine ([raw](../../benchmarks/results/field-cpu.jsonl)). The second commit
also has the C loops that were written for large hosts.

    python -m benchmarks.field --homes 1200 --emulators 3 --intervals 5 --idle-s 20

| CPU for each home | 77ee61f (not in the repository) | 2e902a7 (not in the repository) |
|---|---|---|
| a pass, at the home | 6.2 ms | 4.6 ms |
| at the brokers | 2.0 ms | 1.8 ms |
| at the coordinator | 0.79 ms | 0.56 ms |
| at the auditor | 0.10 ms | 0.04 ms |
| five idle minutes, at the home | 45 ms | 16 ms |
| memory, of the whole run | 1.24 GB | 1.37 GB |

The profile was flat: no function had over 4% to itself. These changes were measured together, and the shares are of the first profile.

| was | share | now |
|---|---|---|
| a poll twice a second when idle, and a turn of the event loop between any two steps | about 20% | an idle device wakes once in 2% of the deadline. Steps follow each other for up to a millisecond |
| `np.isin` and `np.unique` on arrays of one agent | 6% | a plain comparison when there are few |
| the same certificate, record, digest, seal key and frame limits, worked out again and again | 7% | kept. Only what follows from public bytes is shared between homes |
| a TLS record and a system call for each message | 3% | small messages from one turn go in one write |
| small pages | 5% (5.0 ms against 4.8, in two pairs of runs) | emulators ask glibc for huge ones |

What is left is about two fifths arithmetic and bookkeeping of the pass, in hundreds of small NumPy calls; a third sessions, TLS and the
runtime; a tenth the journal and the setpoints; and a tenth ticking links that have nothing to do. We see no way to 1.5 ms by more of the same.

Tried, or measured, and not taken:
- **`GOMAXPROCS=2`** cut a broker from 1.02 to 0.79 ms a home. It is a choice for each deployment, and was not tried with large hosts.
- **AES-GCM** for sessions takes 0.8 µs a message where AES-GCM-SIV takes 5, and would save a home 34 kB. That is 5% of its CPU and a seventh of its memory,
  and SIV forgives a repeated nonce.
- **Ticking a quiet home's links more rarely.** Their clock moves only at a tick, so a frame sent between two would look older than it is.

### Wrong guesses

- **That the garbage collector was slow.** It took 0.2% of the time. The trouble was that it never came to crashed homes, which are full of cycles and
  long frozen: in 100 intervals the emulators grew from 1.6 to 2.5 GB. An emulator now collects once a fifth of its homes have crashed.
- **That reading the thread's CPU clock took 12%.** py-spy said so, but on a busy machine a thread is often put aside in that system call, and was
  counted as running. Sampling on `ITIMER_PROF` gave 1.5%. And py-spy's native mode stops its process, for long enough to get all its homes left out.
- **That there was one timing rule.** With starved homes, healthy ones were left out: up to 656 of 2,406 in an interval. A coordinator ended the
  session of any host that had not answered for 10 s, whatever the others' pace, and the new handshakes slowed the homes further. Homes lost over
  6,000 sessions in six intervals. It now knocks a second longer for every 50 hosts, up to a minute, which no pass waits for. In the next run they lost none.
  The first run was also uneven: other work on two of the eight cores left their homes a thirtieth of a core. The rule does leave out homes that are
  several times slower than the promptest third, so we can't say that the mend alone would have saved that run.

## Fifty thousand homes

The target was 30 s an interval on one machine, in 20 cells. At first we reached 28 to 60 s, in [one run](../../benchmarks/results/field-50000.txt) of ten intervals. The field (in the manual at 2374d0c) has later figures.
Two earlier runs did not clear their first interval. Their output was not kept. The profile of an emulator is still flat, and the caches that we suspected were not in it.

| what we saw | what we did | outcome |
|---|---|---|
| all cells began at once, so *t* was the emulators' whole queue, and a pass takes about six *t* | cells begin one after another (`spread_s`) | 4,000 homes in ten cells, side by side: 29, 23 and 37 s fell to 23, 15 and 27 s ([raw](../../benchmarks/results/field-cells.jsonl)) |
| the generators' cell set its patience while all was quiet, and then lost a generator in the queue, which costs every cell a pass | it gets half of `spread_s` more | seen once since, after a broker was killed |
| cells lost two thirds of their homes in one wait | a crowd that is missing while replies keep coming is waited for, and hurried less often | not seen since. That the hurrying made it worse is a guess |
| with 60% dropped, pass after pass lacked cover until the deadline | the dropped are invited again | not tested by itself |
| at the start, 4,551 of 10,060 homes timed out while dialling | an emulator that is behind starts one home a turn | 622 and 1,216 of 50,060 |
| each home's first start waited for its fsyncs, and held up all the others | the emulator puts those files in place | the first gate came after about 65 s, and not 73 to 100 |
| gathering 14 intervals of 10,000 homes took 37 s | processes, and not threads | 3 s |

At 50,000 a spread of 8.4 s is too short. The slowest cell still waited 8 to 14 s for `Present`, where a cell with no queue waits 4, and the cores were idle for about a third
of the time. Not tried: a spread of 12 to 15 s, or beginning each cell only when an earlier one has its roll call. Neither could reach 30 s for two passes, which need 23 s of
CPU and about 10 s of waiting. A home must cost less.

Only 98% had their own price among 600 homes. Probably that is because 50 of them stall: a home hears the ratio from two neighbours, and misses it if both fail.
Among 4,000 and 20,000 it was 99.4%.
