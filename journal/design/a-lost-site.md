# The waits of a lost site

## The problem

A lost leader's site cost 66 s [on real machines](three-real-sites.md), and 40.5 s with 7,500 homes on one. Its waits came one after another.
`benchmarks.field --swarm --sites 3 --kill site` freezes every server there, about a second after a gate.

| after the gate, with 7,500 homes | with only the homes' quicker move | now |
|---|---|---|
| another coordinator leads | 5.4 s | 4.7 s |
| the lost concentrator's cell moves | 9.5 s | 5.6 s |
| its standby has a broker that works | 12.8 s | 4.1 s |
| that cell's plan is out | 21.9 s | 13.8 s |
| the last act, after two passes | 26.8 s | 17.6 s |

Those are single runs, on 14 shared cores. The second also has standbys that keep their sessions, which gives its third row and part of the fourth.
What is left is mostly the 12.5 s that [homes need to leave a frozen broker](a-lost-broker.md). [The manual](../../docs/performance.md#failures-of-servers) has larger fleets, which miss the target.

## Changes, each by itself

| change | gain |
|---|---|
| A standby coordinator pings the concentrators, and as leader counts their silence from the first ping that went unanswered | In the simulator, a leader and a concentrator that are lost together cost 4.4 s, and 6.6 before. It costs each standby three small messages a second for each concentrator |
| A changed value in etcd is confirmed by a member that answers, and not by the next in turn | Reading the controls took 0.44 s with a frozen member, and takes 0.03 |
| A replica's time for its copy of the posts counts from the first call that it left unanswered | With the default deadline, each gate waited 0.96 s for a silent replica. That is by the code: the benchmark's periods were not measured for it |
| After a long wait for the route, a cell also waits until no new host has said hello for a second | In the simulator, 9 of a cell's 15 homes were left out before, and none after. It costs up to a second. The one run on processes since then was starved of CPU from its start, and shows nothing |

The last came from 50,000 homes, where two runs of three left out enough healthy homes to move the price. With 20,000 it was 13 homes, all in the moved cells,
and all among the last to log in. The route was sound by then, but their handshakes were still queued at the standby.
A cell that is begun under a serving leader waits for those. The pings made cells move before the leader serves, where nothing did.

## Who is last, with 50,000 homes

We suspected the new leader's wait for its cells. Two runs with a log line at each step showed that it is not on the path. These are seconds after the site froze, in the middle of a pass.

| | one run | another |
|---|---|---|
| another coordinator leads | 4.0 | 4.3 |
| it has asked every cell | 7.2 | 7.3 |
| the cells that did not move have their totals | 12.7 | 17.1 |
| a moved cell has 97% of its hellos: the first, the last | 10.3, 16.0 | 11.4, 15.5 |
| its plan is out | 13.1, 17.2 | 14.5, 19.5 |
| the commit | 19.3 | 21.1 |

A run of 15,000 homes showed why a plan could come 4 s after the hellos. Every home was at a working broker after 12.0 s, but two cells heard their last hello 3 s later.
A home that has changed brokers is summoned at once. If that summons or its hello was lost, the next came after the pause that had grown while the home was away.
**That pause now starts anew.** In the simulator, such a home was left out before and takes part now.

On real processes the gain is not shown. Three pairs of runs with 50,000 homes took 66.3, 54.4 and 26.9 s before, and 26.8, 97.0 and 25.9 s after, but other tenants took 150 to 1,340 core-seconds from each.

## Options that were not built

| option | why not |
|---|---|
| Count a lease as gone once under a second of it is left | By reckoning it saves about a second. But a leader that stalls for 1.6 s would be deposed, and a lost leader alone already meets its target at 5,000 homes |
| Ping only once the lease looks late | No traffic in peace. But etcd renews every lease when its own leader is lost, so the pings would begin over 2 s late |
| Less patience for the concentrators at the old leader's site | A leader that is killed alone would then cost busy concentrators their cells |
| Have such a cell settle, like one that moves later | The leader waits for every cell before its first pass, so cell 0 would start last |

## A wrong guess

A run on many machines broke promise 3 after a lost site, for 984 homes, and we looked for a false receipt. The receipts were true.
The load generator saves an interval only once all the homes of a process are past it, and the next fault had killed two such processes before that.

## Not done

- A new leader waits for as long as cells keep reporting that they have heard enough, each within 2 s of the last. That wait was under 3 s with 50,000 homes, and was not timed with 400,000.
  Moved cells prepare only after it.
- A new leader's look waits for drawn cells that have moved, for up to half of the last clearing's time. In one overloaded run of 50,000 homes it ran out after 15 s.
  That is probably why a look ended 19 s after the fault with 400,000. The pass needs the same cells, so most of that wait would only come later.
- A home that starts again while its first broker is frozen needs up to 9 s in the load generator. With a period of 30 s, those that crashed in the struck interval can miss the next gate.
