# Lasting seeds, and the plan before the gate

## The problem

Before each gate a home sent 6.2 `Seed`s and 1.3 `Ready`s, and cost its brokers and concentrator about 1 ms of CPU. The aim was 0.3 ms.
After the gate its cell then made the plan, which took 21 ms for 2,500 hosts, and about as long again for the checks around it.
All times here are from single runs on a shared machine under heavy load. Counts of messages are the better guide.

    python -m benchmarks.field --swarm --homes 5000 --intervals 4 --period-s 32 --idle-s 0 --seed 3

## The options for seeds

Only the last was built. The others were rejected by argument.

| option | why not |
|---|---|
| Derive seeds from the sessions that neighbours have | It deletes `Seed`, but only brokers' links have such sessions. Direct links and the simulator would need a second way, and transcripts would no longer give the masks, so no attack could be checked |
| Derive them from the exchange keys in the directory | A stolen disk would give every mask that the home ever used |
| Keep one preparation for ever | Hosts need no change, since keys are bound to the plan. But a stolen seed gives every earlier mask |
| Each host keeps a root, and decides by itself | It must learn which neighbours can do that, and which have restarted. A receiver has reported before a restarted sender's new seed comes, and may not change its report. So 2% of homes would have six edges |
| Agree the first seed by Diffie-Hellman | A thief of the links' keys could then not read it from a recording. But it doubles the first messages, and hides the masks from transcripts. That thief had every seed before, too |
| **The cell says which seeds go on** | It already knows who has restarted, and which edges were agreed. A wrong guess costs an edge for one interval, since both ends still report hashes |

`Prepare` gains two fields: the preparation that it follows, and the neighbours that are excepted. They are left off the frame when unused,
and used only for a host whose `Hello` says that it reads them. So there is no protocol 12, and the board switches nothing.
A second kind of message was tried first. Every fault that strikes at `Prepare` then missed all intervals but the first.

A market that e8a9c231 had made, of six hosts on real processes, was upgraded in five steps. Then a host and the coordinator went back.
All 21 intervals were fresh, with every home. One host's new seeds fell from four an interval to none as its neighbours upgraded.

**`Ready` keeps its twelve hashes,** and has 390 bytes. They are what names the liar when two ends claim different masks.
A hash of the first seed can't stand for later ones, since showing that seed would undo the ratchet.

## What each change gains

For each home, before the gate of a steady interval, under the standard faults:

| | `Prepare` | `Ready` | all that it sends in an interval of one pass |
|---|---|---|---|
| before | 1.3 to 1.9 | 1.3 | 14.6 |
| lasting seeds | 1.6 to 1.9 | 1.5 to 1.8 | 9.5 |
| and round trips are timed again only until a reading is borne out, 32 a tick | 1.06 to 1.3 | 1.04 to 1.3 | 9.7 to 10.2 |

The last column also varies with the load, which was far higher in the second row's run, and with the echoes of the pass.
My wrong guess was that lost seeds caused the repeats. They came from timing every long round trip again, all at once, in each interval:
that made the queue which made the trips long. A first interval still has 2.3 `Prepare`s a home.

**The aim of 0.3 ms is not met.** This is a home's CPU in ms, in one run on 14 quiet cores with a period of 30 s:

| | brokers | concentrators |
|---|---|---|
| the 3 s in which a cell prepares and plans | 0.17 | 0.16 |
| the 12 s from then to the gate | 0.11 | 0.07 |
| the 10 s before, from the last act on, with the answers to the record | 0.29 | 0.19 |

The benchmark counts all three. What is left beside the two messages is upkeep that goes by the second, about 0.016 ms in each.
In a concentrator's profile, its largest parts are the count of the hosts' health and the check of their clocks' readings.

## The plan

An idle cell draws up a *draft* once its hosts have been quiet for half a second. The draft stands while the same hosts have said the same,
which one comparison shows. In a run of seven passes in two cells, every request found its plan made, the second passes too.
A host is reviewed when it speaks or when the market's time moves, and no longer in each tick.

- **Drafting after every answer failed.** It took 15% of a concentrator's time while late answers trickled in.
- **A second pass is drafted only in a fleet with no look.** Elsewhere it is rare, and the draft would delay another cell's pass.
- **A look's plan is still made at the gate,** from the draft's edges, since only the token says which cells need one.
- **Two throttles of 50 ms fell out of step,** so a patience took half as long again. A preparation now goes by the closing rule's tick.

## Privacy

`python -m benchmarks.privacy --scale 0.2 spread standard` has 30,000 bids in each study. These are the homes that the operator and
the auditor could read together, and those of which they had a total with a few others:

| crashes | e8a9c231: read | in a small sum | d9bc6c05: read | in a small sum |
|---|---|---|---|---|
| spread over the period | 1 | 2 | 0 | 0 |
| within the clearing | 2 | 4 | 0 | 54 that crashed, and 3 of the largest |

The two commits also differ in the closing rule and the trees, and I did not find which of those makes the small sums.
No attack gained in either. In the games, an operator with the auditor's keys that is shown all of a home's later seeds reads nothing of
an earlier row. Without the ratchet it does. One that is shown the earlier seeds reads the later rows, so a host that the cell has
named or left out gets new seeds, and so does every host once a day.
