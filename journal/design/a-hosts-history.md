# A cell remembers which hosts have stalled, and which never bid

Superseded in part by [counted rounds](counted-rounds.md), under which a cell remembers only who missed its last pass.

**The problem.** With no history, one patience had to serve a lossy line, which needs seconds ([K63](../bugs/K63-a-lossy-line-is-left-out.md)),
and a hung host, which should get none ([K64](../bugs/K64-one-slow-host-delays-all.md)). Figures are of the simulator.

| option | |
|---|---|
| Scale every patience with the deadline | Not built. With 2% of homes crashing, every clearing would take that long |
| Hurry every host that was given up on | [Tried before](../bugs/N45-stall-costs-every-interval.md): a slow disk that paused once stayed out for good |
| Go by the time that the host says its disk took | Not built. It leaves out the proof, and a liar says anything |
| Go by what the cell has seen | Chosen |

**Decisions.**

- **A stall is silence that ends with a message of the same plan.** A host that crashes and comes back sends none, so churn does not make lines seem lossy.
- **Only a host that kept answering is hurried.** One that was paused is not.
- **A hurried host gets twice its own last time,** so a disk that was always slow loses only the interval in which it hung.
- **Its full time comes back** after 2, 4, 8 and then every 12 intervals, so nothing is for good.
- **No generator is hurried.**

**What failed.** Shortening the wait in the preparation too did not help with a host that stalls for 2 s before each message. Once its answer came
before a gate it counted as far, and at a period of 2.5 s intervals queued for up to 9 s.

**What it costs.** On lossy lines a host that dies holds up one clearing for 3.5 s, where it was 1.8 s. A home whose disk hangs and is slower
from then on loses two more intervals, or up to 12 after a long hang. A restart clears that. No message changes.
