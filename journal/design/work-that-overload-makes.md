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
