# The lean pass

> **Superseded** by [prepared-pass.md](prepared-pass.md).

## The problem

At 567e67d a home that was its own host sent 267 to 904 messages an interval, nine in ten of them heartbeats, and a fleet of such homes stopped at 10,000.
"Whom do we wait for?" was answered in five files: heartbeats, a failure detector, suspicion of hosts that had stalled before, limits on hosts that beat and never
answered, and notices of who was gone. Each had been added for one fault ([stalled hosts](stalled-hosts.md), [one bad home](one-bad-home.md),
[lost messages](lost-control-messages.md)). One home that spoiled a canary cost five more passes.

The pass now has [one timing rule](../../docs/waiting.md), one secret message an edge, and a repair. A home sends under 15 messages in a pass.
The manual at 2374d0c has the measurements. This page is about the choices.

## Waiting

| option | outcome |
|---|---|
| heartbeats and suspicion | what we had. A stalled host cost 0.2 s an interval once it was known, but the heartbeats were nine tenths of all messages |
| a fixed silence | rejected on a prototype's evidence: under overload it left out 87% of healthy homes |
| **lateness against the promptest third** | chosen. It needs no message of its own, it grows when everything is slow, and a third of those asked must dawdle together to stretch it |

The price is that a stalled host now costs a whole patience in every interval, since nothing remembers it.

The rule needed four refinements.

- **Half of gossip's *t* is too long.** It is many patiences, so a dead host would cost seconds. The grace after *t* is now at most one patience.
- **A tree's *t* says nothing.** Two thirds of its agents are near the leaves, and report at once. So nobody is late before the tree has had its rounds.
- **The leader's own pause** would make every host late at once. So waits run on a clock that stops when the process does.
- **Large hosts are slower than small ones.** Among single homes, an aggregator would always be late. So it gets time for its work, by its size and the ladder's.

## Hosts that are slow but healthy

At first only a host of one home had more time, and only for its first reply. On a real deployment, hosts of 2 to 40 agents were then left out of every interval by a 1.5 s fsync, a
0.5 Mbit/s uplink or a 600 ms round trip. TCP starts slowly after each idle spell, and a small fleet's rows are 15 kB. A generator that paused once for 2.5 s made the interval a shortage.

| option | outcome |
|---|---|
| more time for every small host, at every step | not tried. Some home crashes in silence in nearly every step of a large fleet, so each step would take 2 s more |
| time for bytes, as for work | not tried. The leader does not know a host's line, and a stalled host would get the time too |
| **more time for a host whose reply once came late** | chosen. A host that stalls 2 s a round replies after 8 s, so it never qualifies |
| the same, for a slow disk | can't work: the record ends the host's pass before it has replied. So it says that it is saving, and is never left out |
| a blurred opening to see whether a late generator is needed | not tried. In a small fleet the blur is larger than the supply |
| **more time for a generator that has reported before,** if the pass could find an imbalance | chosen. One that always stalls has never reported |

**Wrong guess: 6 s is enough.** With Reno at 600 ms, a host of 20 homes then still missed 8 of 14 intervals, against all 14 before. With 7.5 s it missed only the first of 12, and a host of two homes missed one too.
A late host was also sent the 17 kB announcement twenty times a second, down its slow line. Once it is overdue, that goes once a patience.
Its own repeated replies went twice each, and piled up from one interval to the next: two generators on 0.5 Mbit/s cleared in 7.2, 8.1 and 10.2 s, and were then left out. With one copy it was 7.6, 6.2, 5.6 and 5.5 s.

In the simulator, with 2% churn, 1% loss and hosts that stall 2 s a round, the rule costs nothing (median and worst of 8 intervals, in seconds):

| fleet | before | after |
|---|---|---|
| 3,200 homes on 32 hosts, one stalled | 1.22, 1.29 | 1.22, 1.29 |
| 400 homes on 8 hosts, one stalled | 2.96, 3.03 | 2.96, 3.03 |
| 300 hosts of one home, six stalled, 60 ms round trips | 5.09, 6.33 | 5.09, 6.35 |

What is left: a slow line is left out once for each leader. A host of several homes, or a generator, can dawdle for 7.5 s a step. And a host that needs longer is still left out every time:
on the whole grid it sends 90 kB a home before its first reply, so it needs at least 0.1 Mbit/s a home. A single home's 2 s cover one handicap, and not always two:
with Reno at 600 ms, it missed every interval with a 1.5 s fsync as well, and some with a 0.5 Mbit/s uplink. More would be more for every dawdler.

## Bursts

A host could spend 2 s of a neighbour's CPU before it was cut off, which is longer than a patience. So 13,000 forged directories made a generator late in every interval, and nobody was named.
Refusing those unread would only have left the next dearest message. The allowance is now 0.4 s, whatever the messages are.

## Who ends a host's wait for its neighbours

| option | outcome |
|---|---|
| only the leader, by asking again | not kept. It is one rule in one place, but each silent neighbour then costs its six receivers a second request, and in a tree every ancestor is late too |
| **each host, by the same rule**, with the leader's request as a backstop | chosen. `Wait` is one class, which both use |

In a tree a host has nothing to hear in most rounds. Those end at once, and leave their time to the next round in which it has. Without that credit a parent gives up on a
child that is still waiting for its own, and the recovery has to collect the mass.

A link between large hosts carries a round in pieces, and losing the last piece cost a whole round's wait. Sending every piece twice would double the bytes. So an
empty frame follows, which says only that the round is over.

## Fewer messages

| was | is | what it cost |
|---|---|---|
| three secret messages on each of six edges | one, on two edges a round | masks of 56, 54 and 52 bits, so that none is thinner than before. Gossip needs more rounds to mix them away |
| the masked input to six neighbours | to the parent in the tree | see below |
| the ratio along every edge | from a single home to two neighbours; from a larger host once on each link | it spreads more slowly, so devices act first and check after |
| a price check after each record | in the answer to the next | the console's tally is an interval behind. An alarm still goes at once |

**Wrong guess: one copy of the masked input is enough.** If the copy is lost, or its holder dies, the agent has none. It may then hand in its mass, fall silent and be evicted, and
its neighbours' secret messages with that mass give it away. So a live agent whose copy has gone astray hands in its masked input itself, in the same reply. It then never needs evicting.

## Repair, in place of inspection

An inspection named a liar, and then ran the pass again. But a liar can spoil each new pass in another way, and a dispute between two hosts names neither.
The repair gives up on the open rounds, whose relays can't be checked, and adds up the bare masked inputs, each of which can.

- **A first version could loop.** A host could start a new dispute at each step, or show nothing in the repair and be invited to the next pass. Now only its first word on an edge counts,
  and one that shows nothing is out of the interval.
- **Evicting a home that crashed in the repair gave it away** to operator and auditor together, since its neighbours hand in rows with its edges and without. It now counts in from its copy, if
  the canaries agree. Beside a liar they may not, and [the threat model](../../docs/threat-model.md) says so.
- **A liar that spoils only open sums is not named,** since those are thrown away unread. It costs a repair in each interval, and no more.

## Homes that are cut off

If too many homes lack cover the pass is run again, with backup neighbours. In a small fleet one home is too many, so any home could cost a pass by ignoring its neighbours.
Leaving out every home that lacks cover was wrong: under heavy loss healthy ones do. We then left out a home whose losses were beyond chance, and that failed in
the simulator too, because losses are not independent: one late frame voids all the edges of one direction. What counts now is the direction with *fewer* losses.

Other homes were dropped once they had lacked cover twice running. So a host of two homes cut them off in turn, and used up all 20 passes. The count is now by host: homes that are cut off are a reason for
another pass only until their host's have lost eight edges. After that they just sit out. Counting passes and not edges was wrong: at 20% loss, two healthy homes of one host lacked
cover by chance, and the second was left out.

A healthy home whose neighbours have all crashed can be neither hidden nor left out, so that interval is refused. The simulator's check took that for a fault in a tiny fleet or cell, and now looks at the graph.

## Gossip

The leader used to read one device's ratio, and fell back on the tree in another pass if that was too coarse, in four different places. It now always collects every device's mass.
That costs one row a device, against some 180 that gossip has sent, and the exact sum is then at hand whenever the ratio will not do. Gossip that runs long is hurried to its end by the usual request.

One dawdler could stretch each round of gossip to a tenth of the patience. Now, once gossip has run for a patience, a host goes on without its last link if that is a small host's.
The dawdler's mass then mixes less well, so the exact sum sometimes gives the answer. What counts as small:

| a host of | three homes send everything 0.095 s late: the worst interval | honest fleets on 2 to 4 hosts, with jitter: answers by gossip |
|---|---|---|
| one agent | 3.79 s | 72 of 72 |
| at most 50 | not run | 53 of 72 |
| **at most 50, and at most a tenth of the fleet** | 1.46 s | 72 of 72 |

So one home costs at most a patience a step, its 2 s, and no pass, in gossip as in a tree ([raw run](../../benchmarks/results/dawdler.txt)). **A host of several homes can cost more.** Once it is known as slow it has 7.5 s a step,
and one that used 7 s of each made an interval take 21 s. It can't be told from an honest host on a thin line, which needs that time. A host that is not small can also still stretch every round of gossip.
