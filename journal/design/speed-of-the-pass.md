# Where a clearing's time goes

**The problem.** At 3d2bba01, 50,000 homes on their own connections took 28 s, against a target of 10. The prototype had taken 7.6 s.
We counted every message by kind and by tenth of a second, and sampled stacks only between a gate and the last act. There were two costs:

- **The queue.** Emulated homes share cores, so a pass first takes as long as all their work.
- **The tail.** Then the cell waits for the dead, for their neighbours' keys, and for any of those that have died since.

The machines were shared and differ twofold, so counts and virtual times can be compared, and single real times can't.

## Each change

| change | what it gained alone | how we know |
|---|---|---|
| Nobody in a moving queue is asked again, a root owes nothing before its last call, and the record and the ratio get time for the queue | 25.0 to 16.7 messages from a home. Empty answers fell from 5.0 to 0.2, and records from 3.0 to 1.0 | 1,667 homes an emulator. The three were not run apart |
| A home acts before it saves the record | one sync: 1.5 s on a slow disk | by construction |
| A late host's first repeat of the record has three copies | about 0.4 s from the commit to the last act: 4.1, 2.3 and 2.0 s before, and 2.4, 1.8 and 1.6 s after | 8,000 homes, f08849d2 and 7e6285ef in turn. The machine grew quicker throughout, which favours the new. Taken out again before any release, since that gain is within the drift |
| Far hosts get echoes from just before the gate | 3.7 to 1.7 s, if one died 3 s before it | simulated, at ten echoes a second |
| A silent host's neighbours get echoes at once | 4.0 to 2.5 s, for a chain of six | simulated |
| A small generator that has stalled causes no second plan, and a parent's least wait is that for one home | 5.7 to 1.9 s at worst, for 32 large hosts back to back | one run each |
| The emulators' prover has no dither, and skips level prices | 837 to 503 µs a home and interval | samples |
| A bid's curve takes fewer NumPy calls | 474 to 233 µs | samples |
| Hosts in one process parse a record's header once | 329 to 72 µs, with the fewer copies | samples |
| A handshake remembers the certificate that it checked | 146 µs to nothing | samples |
| A host keeps its public key | 119 µs to nothing | samples |
| Dispatch skips what only a hold needs | 219 to 108 µs | samples |

After the gate, an emulated home fell from 7.7 to 4.9 ms an interval, and its concentrator from 2.2 to 0.9.
Sending `Begin` twice to slow hosts, agreeing edges before the gate, and collecting garbage more rarely were not measured alone.

## Old and new, in turn

On another machine of 32 cores, which was slower and at times short of them. Each figure is the worst interval of a run.

| | old | new |
|---|---|---|
| 50,000 homes on their own connections, 3 intervals: 3d2bba01 and dba5e37a | 42.7, 54.0, 79.5 s. The first left out 1.65% of healthy homes | 37.0, 42.3, 46.7 s |
| 400,000 on 32 hosts, 6 intervals: 2374d0c and aa05fc91 | 20.8, 12.7, 7.9 s | 7.6, 8.2, 5.8 s |

## Wrong guesses

- **Rules that go by the second feed an overload.** On that slow machine a home still sent 26 to 29 messages. Echoes, asks to hosts at work, and copies of the record all ran at fixed rates, and went to the emulator that was furthest behind. They now slow down with the queue. On our own machine a home then sent 16 to 19. We have not repeated the slow one.
- **Gossip must not spare its queue.** Its asks keep hosts playing, so it stopped converging.
- **Three round trips for a far home, in place of four,** would save 0.5 s a pass. A home whose reply takes four was then left out, and participation outranks speed.
- **A Python that is built with profile-guided optimisation** saved the emulators only 4%.
- **BLAKE2 for the edges' keys** saved about 0.1 ms. We dropped it: a test of the masks' size holds only by the luck of its seeds, and 2% did not justify replacing it.
- **Keeping a pass's note in memory** saved as much. But only the note on disk makes it safe to act before saving.

## The distance to the roofline

| ms of CPU, for a home and a pass after the gate | the prototype | ours |
|---|---|---|
| an emulated home | 0.62 | about 1.7, and 1 more for the record |
| its concentrator | 0.26 | 0.47, with the record and the injected faults |
| the auditor | 0.03 | 0.06 |
| its brokers | 0.33 | 0.63 to 0.80, with the preparation |

The profile is now flat. Half of an emulator's time is the interpreter, and no function has over 5%. At 50,000 homes the queue alone is over 3 s a pass, so local changes will not reach 10 s on one machine.

The tail is 2 to 3 s a pass at any size. A dead far home has a patience of 2.6 s, and a far neighbour's key takes 0.6 s more. The prototype gave such a home one round trip, and left out 2.4% of them when TCP lost packets. So two passes take about 6 s at worst, even with no queue.

## What to try next

1. **Locate the price from the cells that have finished.** A first pass that misses only places the window, so it need not wait for the slowest cell. But the auditor lets sets only shrink, and the attacks must be played against any other rule first.
2. **Send the ladder before the gate,** so that masks and seals leave the first pass's queue.
3. **Open a column without reading the auditor's log first.** [Over three sites](three-real-sites.md), the openings take 1.6 s a pass.
4. libsodium checks a branch's signature in 68 µs, against 127.
