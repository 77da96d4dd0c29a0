# Floods: a budget for each host

An enrolled home has valid keys, so the links let it in. What can it do to the others?

## Before and after

312 agents on seven hosts, a gate every 2 s and a deadline of 10 s. After the first interval, one home's host
is replaced by `tests/transport/flooder.py` (with other payloads for the `Hello` and the silent rows), aimed at the
coordinator or at all six other hosts, for up to 19 s.
Single runs over loopback, on a shared 32-core machine with a load of 3 to 34. CPU is the busiest victim's.

| the home sends | to | fresh of 9, before | CPU | fresh of 9, after | CPU |
|---|---|---|---|---|---|
| nothing | | 9 | 3% | 9 | 3% |
| nothing, and never reads | coordinator | 9 | 3% | 9 | 3% |
| tiny valid messages | coordinator | 9 | 98% | 9 | 16% |
| | hosts | 7 | 98% | 9 | 17% |
| valid messages of 60 MB | coordinator | 9 | 94% | 9 | 16% |
| | hosts | 0 | 94% | 9 | 17% |
| undecodable frames | coordinator | 9 | 93% | 9 | 4% |
| | hosts | 2 | 96% | 9 | 6% |
| forged directories of 100 bytes | coordinator | 0 | 97% | 9 | 16% |
| `Hello` with 4,096 genuine records | coordinator | 0 | 97% | 9 | 18% |
| a new link, again and again | coordinator | 9 | 58% | 9 | 20% |
| | hosts | 9 | 46% | 9 | 24% |

Afterwards every victim of a flood cut the home off, and no other agent was left out. Most of the CPU that is
left is the 2 s that a host could then overspend ([now 0.4 s](lean-pass.md#bursts)). The 60 MB frames cost a victim about 60 MB, before and after: a link
holds one frame at a time. Such frames are now [refused unread](sizes.md).

## The choices

**Count CPU time, not messages or bytes.** The two worst floods were few bytes and few messages, each costly to
check. Rates that let a stand-in of 400,000 agents through would not have noticed them. Counting refused messages
fails both ways: honest peers cause some, and most floods above cause none.

**End a turn by the clock.** A link used to be read for 4,096 frames before the next had its turn, and one of
those `Hello`s takes most of a second. A turn is now 10 ms, or one message if that takes longer.

**Let the node's own sending pay.** With two hosts, one honest neighbour is all of a host's traffic, so no fixed
small share is safe. Rounds go in step, so what a node sends is a fair measure of what it should hear, and an
idle node owes a flooder nothing.

**Cut off, and don't throttle.** A throttled link looks like a stalled host, and nobody is named.

**Queue the address that a cut-off host calls from.** Only a handshake shows who calls. Refusing the address
would shut out honest hosts behind the same router, so its callers are let in 32 a second.

## How near honest hosts come

The highest debt on any node, as a share of the limit, sampled to within a third:

| run | debt |
|---|---|
| 400,000 homes on 2 hosts | 0.1% |
| 2,000 homes on 2 hosts, gossip to four | 0.6% |
| 300 homes on 6 hosts, gossip to one | 0.4% |
| 30 hosts of one agent, gossip to four | 0.4% |
| an imposed ring of diameter 8, gossip to two | 0.4% |
| 50,000 homes on hosts that differ a thousandfold, standard faults | 0.3% |
| 5,000 homes on 16 hosts, all on one core, standard faults | 0.2% |

## What it costs

A charge takes 1.4 µs in a tight loop, so I expected to see nothing. But with a charge for every turn, five pairs
of `benchmarks.clearing 50k` all took more CPU than before, by 3 to 21%, under a load that varied from 16 to 57.
The clock was not the cause: the monotonic one cost about the same as the thread's. A link now reports only once
it has used 2 ms. Four pairs of runs, side by side on the same 16 cores, with 25,000 homes and standard faults:

| | CPU for each home and interval, ms | median clearing time, s |
|---|---|---|
| without budgets | 0.205, 0.209, 0.202, 0.235 | 0.84, 0.90, 0.86, 0.95 |
| with | 0.212, 0.212, 0.215, 0.239 | 0.86, 0.86, 0.94, 0.98 |

That is about 3% of CPU. The difference in clearing time is within the spread between runs.

## A guard beside each broker

Budgets protect nodes, but a home could still load the broker itself, and only the board could stop it: by revoking the home and restarting each server.

| option | why not |
|---|---|
| a limit in NATS | it has none on rate, and limits connections only for a whole account |
| a subscription for each sender, ended after a quota | it spares the receiver, and not the server |
| reloading the server with a revocation | in the prototype that cut the broker off for 9 s |
| a process that approves each login | nobody could log in while it is down |

So a guard only watches, through the server's system account, and revokes a token at its own server with a key that no other server trusts.

**What we had wrong.**
- We asked for the busiest connections with their users' names. That costs the server 90 µs for *every* connection, and took a whole core at 15,000. It never showed with 200 homes.
  The guard now learns names as hosts connect, asks one question at a time, and asks less often as connections grow.
- A guard that was paused would have taken all that it then heard for one second's news. It now goes by the server's clock.
- An honest client could dial 20 times a second on a line that drops each connection. It now waits up to a second after a short connection.

### In a market

    python -m benchmarks.field.bad_homes

3,000 homes on their own TLS connections, in four cells on two pairs of brokers, with two concentrators, the auditor and 30 ms of delay.
Single runs on six shared cores ([raw](../../benchmarks/results/bad-homes.jsonl)). The flood starts just before a gate, and goes on for three intervals.

| one home | cut off at both brokers after, s | gate to commit, s |
|---|---|---|
| does nothing | | 2.7 to 3.3 |
| floods with small messages | 0.6 | 4.7 to 5.2 |
| floods with the largest | 0.8 | 4.2 to 4.8 |
| floods on 200 connections | 0.4 | 5.1 to 5.9 |
| opens 200 and sends nothing | 0.1 | 4.3 to 4.4 |

Each time `status` named it, every interval was fresh in one pass, no other home was left out, nothing restarted, and `check` was clean.
The flooder shared the cores, and kept dialling. The record is the fleet's, so other cells wait those two seconds too.

With a liar in each of the four cells, playing each of the 19 misdeeds in turn, every interval was fresh in one pass of 2.9 to 5.1 s, and no honest home was left out.

### What it costs, and whom it spares

    python -m benchmarks.transport.guard --homes 10000 --seconds 25

One server with 10,000 homes ([raw](../../benchmarks/results/guard.jsonl); the last line is `crowd` again, for 130 s). We could not open 25,000 connections on one machine.

| | |
|---|---|
| idle | the guard takes 0.2% of a core and 45 MB. Its questions cost the server 6% of a core |
| all dial at once, at the start and after the server is killed | 1.4 and 1.0 s of the guard's CPU; nobody cut off |
| 20 homes lose each connection at once, also with the guard paused for 25 s | nobody cut off |
| a flood on one connection | cut off after 1.2 s |
| a flood on 200 connections, as fast as loopback allows | named after 0.3 s, but it kept the server busy for 7 s, and in the other run for all 25 |

That last is slow because the server checks every connection's token at a revocation, and shares its cores with 200 readers meanwhile. Closing those first was no quicker.
No honest home lost its connection, and a message between two took 2.6 s at most.

## Answers that got their sender cut off

Outside testing had guards ban honest hosts for an hour. A host answered each part of an unknown session with a reset, and the guard counted those.
We had priced such a part so that one home overspends its budget first. But a large host has a large budget, and nine homes have nine.

| option | why not |
|---|---|
| a higher price | any price is passed by enough accomplices |
| one limit on all of a host's answers | whoever uses it up keeps honest neighbours from calling |
| a limit for each peer alone | it adds up over a cell of thousands |

So each peer has a limit, and those that are not neighbours also share one. The limit is on packets heeded, which covers every kind of answer: no frame from a host draws any.
With all its cell against it, a home answers about 600 times a second at most, where the guard allows 5,000. Parts may use only half of a burst, so a
neighbour that was in the middle of a pass when this host restarted is welcomed at its first hello. Fifty accomplices can still delay a backup neighbour's call.

## Filling a thin line

Outside testing kept a generator on 10 Mbit/s out of every interval, with 4 MB a second from a home of another cell. That is a fifth of what a guard allows, and costs its victim no CPU.

| option | why not |
|---|---|
| a guard's limit over a longer window | it was our first guess, since a home sends 25 kB in a usual interval. But gossip on the whole grid is up to 6 MB a pass, passes may come back to back, and a guard knows of neither |
| tokens that may publish only in their cell | a home of the same cell would do as well |
| counting only packets outside a session | any host of the cell can have a session |
| letting the node's own sending pay, as for CPU | a slow host's neighbours gossip on without it |

So the receiver counts, from one announcement to the next, against what two passes can hold. A mistake then costs one link, and not a token.
Honest hosts reached 13% of the limit with the tree and 16% with gossip: single runs of two large hosts and of 14 single ones, back to back, with all 1,924 prices and three copies of each secret round.
The price is that only the victim's log names the flooder. To tell the coordinator would let any host accuse any other.

## The budgets as built

Every node measures the CPU time that it spends on each host's handshakes and messages. A host may use 5% of
the node's thread, plus its share of the fleet's agents, plus (on a host) as long as the node spends sending.
It may run 0.4 s over, and 3 ms more for each of its agents. A frame that is no message counts as 0.1 s.

Beyond that, or at the first frame that is too large, the node closes the host's links and refuses it for 30 s. The time doubles with each repeat, up to
an hour, and starts afresh after an hour of good behaviour or a restart of the node. The node logs
`cut off a host`, and a coordinator's health says `host 7 was cut off: flooding` (or `sending rubbish`, or `sending too large a frame`).
Through a broker, the node also unsubscribes from that host, so the flood ends at the server. To do that a host subscribes to each possible neighbour by name,
and its token allows 2,048 subscriptions, and 96 more for each further agent, up to 8,192.
There a host also counts the bytes from every other, of any cell, afresh at each pass and every 30 s, and 4 KiB more for each packet. Beyond 1.7 MB, it cuts the sender off for `sending too much`, for ten minutes at first.
A coordinator or a concentrator allows 48 of a host's largest frames, which is 28 MB from a single home.

The guard counts a host's answers too. So outside their sessions a host heeds 5 packets a second from any node, and 255 from all hosts that are not its neighbours (5 more for each further agent).
