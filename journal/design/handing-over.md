# When the leader is the one that is cut off

## The problem

Outside testing cut a leader off from most hosts. It kept the lead, and committed fresh intervals with 83% and
94% of homes left out, while its followers reached them all. A leader made way only when it had no host at all.

A leader can't tell alone whether the hosts are down or it is cut off. Only another coordinator can say, and
coordinators have no links to each other.

## Options

| | why not |
|---|---|
| resign whenever hosts are missing | if they really are down the lead goes round for ever, and it may go to a worse coordinator |
| hosts tell the leader whom else they reach | the hosts that matter are those that it can't hear, and this says nothing of who reaches the ledger |
| every coordinator posts its number of links | TCP takes 8 s to notice a silent cut. The fresh record was committed after 1 s |
| every coordinator pings every host all the time | steady traffic to every home, for a rare fault |
| **the leader posts its reach, and a follower that seems better checks and offers** | chosen: `protocol/coordinator/election.py` |

The notice is one key in etcd, or one file beside a SQLite ledger. It is written only when the leader's reach changes
by more than 5%. It needs no lease: an offer lapses 3 s after a reader first sees it.

Moving the lead is too late for the interval in hand. So a verdict that lost the hosts of over 40% of the agents is held
for up to 5 s, until followers have had time to offer. If the hosts answer the leader again meanwhile, it runs one
more pass. A smaller loss is not held, because then one stalled host would slow down ordinary intervals.

A coordinator that has handed over must reach twice as many agents to get the lead back within five minutes. So a
host whose paths fail by turns, or that answers only followers, moves the lead at most once for each coordinator in that time.

## Measured

In the simulator: 120 agents on 12 hosts, three coordinators, eight seeds. Each fault starts 0.1 s before the gate and
lasts. Cuts are silent, and between the leader and hosts only. Times run from the gate to the commit, and are the slowest seed's.

| fault | before | agents left out | now | agents left out | the lead moves |
|---|---|---|---|---|---|
| none | 0.04 s | 0 | 0.04 s | 0 | no |
| 1 host stalled | 1.0 s | 10 | 1.0 s | 10 | no |
| 6 hosts stalled | 1.0 s | 60 | 5.2 s | 60 | no |
| cut from 3 hosts | 1.0 s | 30 | 1.0 s | 30 | once, before the next interval |
| cut from 6 hosts | 1.0 s | 60 | 4.3 s | 0 | once |
| the same, and so is one follower | 1.0 s | 60 | 4.3 s | 0 | once |
| cut from 9 hosts | 8.0 s | 90 | 10.4 s | 0 | once |
| cut from all | 10.4 s | 0 | 10.4 s | 0 | once |

The price is the third row: 4 s, once. The next interval takes 0.24 s, as before, because the notice has long stood unanswered.

## The auditor is part of the reach

Outside testing then cut the leader off from the auditor alone. It kept the lead and wrote stale records, though its followers could
have cleared. That needed no second rule: a coordinator that no auditor answers can clear for nobody, so its reach is none.

| | why not |
|---|---|
| resign whenever an interval can't be cleared, and drop the notice and the pings | it is the shortest, but with the auditor or most homes down the lead would go round for ever. And a leader that has lost one host in twelve does clear, and would leave it out for good |
| the leader's reach is none while the auditor refuses it | a follower can't try that out, since a request has effects. It would always seem better, and the lead would flap |
| **leader and follower use the same test, a ping** | chosen. What fails for all alike moves nothing, and the leader stays to write the stale records on time |

So a leader that the auditor answers but refuses, as for its clock, keeps the lead. Its console says why (`auditor_blocked`).

The two `DOUBTING` phases went at the same time. A thin pass is now held in one place, at the end of the summing, whether it leads to a price or to a refusal.

## A wrong guess

Followers first decided whether to campaign from the notice that they had read 0.3 s earlier. One that was as badly cut
off as the leader then took the vacant lead before it saw the offer. A campaign now reads the notice first, and
takes no vacant lead if the notice is new.
