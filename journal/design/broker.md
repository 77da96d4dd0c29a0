# The broker: homes that only dial out

> **Superseded in part** by [revoking-at-brokers.md](revoking-at-brokers.md). Configs no longer list revoked tokens.

A home router lets nothing in, so with direct links no real home could hear its neighbours. Now hosts and
coordinators each keep one connection to a cluster of core NATS servers. The protocol is unchanged.

Figures are single runs over loopback, with TLS and NATS 2.15.1, on a shared 32-core virtual machine.

## Three layers

| `transport/` | does |
|---|---|
| `nats.py` | one connection, to any of some servers. It knows nothing of hushgrid |
| `beacon.py` | when a broker is of no use, and which one is at fault |
| `session.py` | the handshake and the encryption between two nodes. No I/O |
| `contact.py` | for one peer: when to call, whether to let it in, and when it is gone |
| `broker_links.py`, `outbox.py` | a node's contacts and subscriptions, and whose frame goes next |

**Fresh keys for each session, not the directory's.** The first plan was to encrypt with the exchange keys that the
directory lists. That needs no handshake, but a stolen key opens every recording, a restarted node can't tell a replay,
and expiry and rotation need new rules. A signed exchange with the certificates that nodes have already keeps all
that TLS gave, and needs no list of keys. It costs three messages for a pair, once in their lives.

**Knocks, not keep-alives.** A node that restarts has no sessions, and its neighbours don't know. It would lose the
first round of its next pass, so it knocks at those that should call it. A coordinator knocks at a host only when it
has been kept waiting. [Useless brokers, and idle traffic](useless-brokers.md) has the rest.

**Bearer tokens.** The usual NATS login signs a challenge that the server chooses, so it can't use the node's key,
and a second key would be one more secret to copy, as the token is. `nkeys` would then serve only to spell public keys,
which takes two lines, and it brings a second cryptography library.

**Tokens are revoked with their certificates.** At first they only expired, since sessions check certificates anyway. An outside test then used a revoked coordinator's token to
flood a generator's host out of six intervals, and an old token to reset its successor's sessions. Each token's user is now derived from its certificate's serial number, and the servers' config lists the revoked ones.

**Servers have their own authority.** A server takes any certificate from its authority for a fellow server's, and
fellow servers have no permissions to obey.

## What a connection costs

    python -m benchmarks.transport.broker_client

5,000 connections in one process, and messages of 300 bytes. A message is sent once and received once. Load 10 to 24.

| | to connect | memory | a message |
|---|---|---|---|
| the client | 2.5 ms | 25 kB | 48 µs |
| with a session each way | 5.3 ms | 37 kB | 110 µs |
| the server | 3.5 to 4.7 ms | 75 kB | 123 to 144 µs |

A node's `Identity` is not counted. It holds two TLS contexts that a host behind a broker never uses.

## Against direct links

32 hosts and the standard faults, with `check` clean. 12 intervals at 50,000 homes, and 4 at 400,000. Load 15 to 30.

| homes | links | median | worst | CPU a home |
|---|---|---|---|---|
| 50,000 | direct | 1.20 s | 1.96 s | 0.34 ms |
| | 2 brokers | 2.20 s | 3.08 s | 0.68 ms |
| | 4 brokers | 1.78 s | 2.54 s | 0.76 ms |
| | 4 brokers, AES-GCM | 1.68 s | 2.39 s | 0.76 ms |
| 400,000 | direct | 4.14 s | 4.47 s | 0.15 ms |
| | 4 brokers | 7.31 s | 7.65 s | 0.37 ms |
| | 4 brokers, AES-GCM | 6.98 s | 7.17 s | 0.34 ms |

Then on an idle machine, in turn, on three new fleets of 400,000 homes and six intervals (`400k` at `02f5295`, and `400k-broker` at `11ba0a1`):

| links | median | worst | CPU a home |
|---|---|---|---|
| direct | 2.87, 2.79, 2.90 s | 3.59, 3.38, 3.35 s | 0.13 ms |
| brokers | 5.47, 5.43, 5.35 s | 5.72, 5.78, 5.47 s | 0.31 ms |

We had meant to keep direct links only if they were at least 1.5 times faster. They are 1.7 times faster at the worst and 1.9 at the median, so they stay, for hosts that carry many homes.

Two wrong guesses. AES-GCM-SIV runs at 0.6 GB/s here and AES-GCM at 11, and that was half of a node's cost for large
frames, yet it is 5% of a clearing. So SIV stayed, until every home was a host. And batching system calls took that cost only from 10.4 to 9.9 ns a byte.

One run at 50,000 with 2 brokers, while the machine's load rose to 76, left healthy hosts out of several intervals. It
was fresh and right, but broke the promise of participation. Seven more, one of them on 8 cores, did not repeat it.
The suspect is the one route between two servers, where heartbeats wait behind large frames.

## Faults

50,000 homes on 32 hosts, 4 brokers and 2 coordinators, each fault in mid-clearing. An interval took 2.3 s otherwise.
All were fresh, with no more homes left out than usual.

| fault | that interval |
|---|---|
| a broker killed | 1.9 s |
| the leader's broker frozen | 14.2 s |
| all four killed and restarted | 3.9 s |
| the leader and its broker killed | 5.9 s |

## Floods

NATS has no rate limit, and limits connections only for a whole account. It disconnects a *reader* that falls behind. So
a node that cuts a host off swaps its wildcard subscription for one for each other peer, and the servers drop the flood.

312 agents, 2 brokers and a gate every 2 s. The flooder writes ready-made messages as fast as a server takes them.

| flood | cut off after | slowest commit; 0.7 s otherwise |
|---|---|---|
| 41 bytes, at every node | 3.7 to 4.1 s | 3.9 s |
| 41 bytes, at the coordinator | 3.3 s | 6.5 s |
| the same on 8 connections | 3.0 s | 6.6 s |
| 256 KiB, at the coordinator | 3.1 s | 1.1 s |
| 256 KiB, at every node | not in 16 s | 1.0 s |

Every interval was fresh, nobody else was left out, and no victim was disconnected. What is left:

- The victim must read what the server had queued before the cut. That is the delay above.
- The flood still costs the servers, and a host that only opens many connections is neither stopped nor named.
- In a fleet of over 1,024 hosts, a host that has cut one off hears only the peers that it knew before. A new backup
  neighbour can't reach it meanwhile.

## One-home hosts

Measured at commit 567e67d, with its `benchmarks.clearing.field 1000 --intervals 2 --workers 8 --brokers 2`. `run --field` has since replaced that.

Each host has its own connection, token and keys, and 2% fall silent in each interval. All intervals were fresh and
right. Load 35 to 50.

| hosts | workers, brokers | an interval | messages sent by a home | of them heartbeats | sent by a home |
|---|---|---|---|---|---|
| 1,000 | 8, 2 | 13 and 14 s, one pass | 304 | 265 | 410 kB |
| 5,100 | 16, 4 | 26 s for one pass, 56 s for two | 467 | 413 | 225 kB |
| 10,000 | 20, 4 | 173 s for two passes, at a load of 45 to 64 | 904 | 835 | 432 kB |

The 10,000 first took 187 s to connect. Each host gave up on its hello after 10 s and made a new one, so the coordinator
kept answering hellos that nobody waited for. With the same hello repeated, which costs little, it took 27 s.

## What a connection for each home still needs

None of this is built. Nine messages in ten above are heartbeats, and the rest come to about 28 a pass and 7 an interval, against a budget of 75.

- **One device machine, with a phase for each agent.** Today a host's agents move in step. If every message to or from the leader named the agents that it is about, the same code would serve a
  real home, an emulator of thousands, and an aggregator. A concentrator would only split and merge such messages, and decide when a step is over.
- **Steps that end without heartbeats.** A home answers once it has heard all its neighbours. With 1% lost and 2% crashed about a sixth never will, so the concentrator closes the step when answers die down.
- **Replies must be authenticated from end to end.** A broker that rewrote only a recovery reply's real columns would pass the certificate.
- **Fewer copies.** Only the newest secret running sum counts, and a masked input goes to all six neighbours where two or three may do.
- **A home's own place in the record** needs a root hash over blocks of the left-out list, under the auditor's countersignature.
- **The auditor keeps a cipher for each host, and calls each for every opening.** With 400,000 hosts it should work out all of a ladder's columns while the pass runs.

## When a node changes servers

Whoever runs a host's cell publishes a *beacon*, a small numbered message, every 5 s. A node moves to the other server:

| if its server | within |
|---|---|
| dies, and its connections are reset | a second |
| freezes, or dies in silence | 11 s; 4 s of sending something, unless it is a host of one agent; 49 s while there is no leader |
| is up, but nothing from the leader comes through it | 20 s. Each further server gets twice as long, up to 160 s |
| is not the leader's, and loses a beacon on the route between them | the next beacon, or 20 s. It moves to the leader's, where it needs no route |

So while there is no leader, nodes keep changing servers. The leader itself moves after 80 s with under half of the agents connected.

Between passes a host sends nothing but an empty frame to a new leader, and its answers to the server's own ping, which comes every two minutes. The beacon keeps a home's
router from forgetting the connection. With no leader, the host pings its server every 45 s instead.
A host of several homes also pings it after each second of quiet, for 10 s after it last spoke.
