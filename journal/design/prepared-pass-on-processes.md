# The prepared pass on real processes

**The problem.** The pass had run only in the simulator, where a proof costs no time and a link needs no permission. All figures are from a shared 32-core machine at a load of 20 to 35, so they are upper bounds.

## A kill at every step

A blow at a random time hardly ever lands in a step of a few milliseconds. So an *ambush* holds a node just before it sends or handles one kind of message, and the blow lands then.
The fleet had 24 homes, each a process, 6 generators, three cells, two pairs of brokers, a period of 5 s and a deadline of 30 s. A calm interval took 0.4 to 1.2 s, and once 2.2.

| what was struck | ambushes | from the gate to the record's `committed_at`, worst |
|---|---|---|
| a lone leader, which restarted | 19 | 2.8 s |
| a leader with a standby | 19 | 2.8 s |
| a lone concentrator, or a lone auditor | 23 | 2.8 s |
| one of two concentrators, or of two replicas | 23 | 3.1 s |
| a broker | 14 | 2.2 s |
| a new directory | 7 | 1.8 s |
| a home, which restarted | 5 | 2.2 s |

Every interval was fresh. The only homes left out were the two that were killed after the gate. A record that was made before the kill keeps its time, so the last few steps cost a restart more than this shows.

## What it found

- **A concentrator that could not reach the auditor kept its cells for ever,** and the console blamed the homes. Moving a cell whose seals are overdue was rejected: an overloaded auditor would then be sent every proof again. Instead the concentrator reports its link, and counts as silent while only the leader has one.
- **A proof on the whole grid takes 50 to 80 ms,** and each generator has its own. Twelve on a host made a pass take 1.6 to 1.9 s. They are now proved on up to eight threads, whose gain was not measured on a quiet machine. Sixty generators still cost 4 CPU-seconds an interval in a fleet of under 1,000 homes.
  Proving with AVX-512 IFMA might be six times as fast. It was not built, because valgrind can't run that code, and so could no longer show that no branch depends on a bid.
- **An examination on the whole grid costs a home twelve commitments of 10 to 14 ms, on the thread that answers.** An emulator of 66 homes stood still for 13 s, and 16 honest homes were left out. Emulators now work out the same points in variable time, and that pass fell from 14 to 20 s to under 3. Hosts later moved them off that thread: [N692](../bugs/N692-silent-while-it-makes-its-evidence.md).

## Limits

| limit | choice | why |
|---|---|---|
| the queue to an auditor | 2 GiB | A link with a full queue is dropped, and its proofs are sent again in one burst. With 64 MiB, a few cells on the whole grid would never get through |
| a frame between hosts | one row | A host is one member, however many agents it has |
| a neighbour's bytes in a plan | 1.7 MB, from 3.9 | Most of it is for 300 small packets, since seeds go on coming to a host that is in no plan |
| a host's bytes at its cell | 48 frames, as before | A pass needs about three. But a host gives back lost records outside any pass |
| CPU budgets, and the guard's | unchanged | Echoes and asks are some 30 messages a second, against the guard's 5,000 |

The proof's tables take 0.4 s and 6 MB, and every node makes them as it starts.
