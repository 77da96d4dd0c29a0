# Revoking tokens at running brokers

**Problem.** At 2374d0c the revoked tokens were in each server's config. Once there was one, every change to the directory rewrote every config, and a revocation held only after someone had copied them all and restarted every server. A study at 4,000,000 homes counted 536 configs, each of 2 MB and 2 s with 20,000 revoked.

## How a guard learns of them

| option | against it |
|---|---|
| it reads the rolls, which have the serial numbers | This was the first plan. But a token has no serial number: its user key is derived from that with the authority's secret. A new tag would miss every token that exists. Each guard would also hold every roll, and need a copy of `authority.crt` |
| the authority tells each broker | a broker that was down, or an authority that is kept offline, misses it |
| NATS's own resolver | the list is one account token, which must fit one message: about 2,600 users |
| **the directory carries signed pages of user keys, and coordinators pass them on** | 32 bytes a token, at each server and guard. Pages never shrink, since rolls don't |

The pages are signed with the NATS operator's key, which the configs of 2374d0c already name. So no broker's folder changes in the upgrade, and old tokens can be revoked.
A cell's pages are beside its keys, so a revocation sends each guard one small page. The coordinators were connected to every broker already, and keep no state for this.
Pages don't travel on the beacons' subjects, which a host may subscribe to 2,048 times.

## When the server is told

At first, only when such a token was seen there. Each change to an account has the server check all its connections, and a fleet of 4,000,000 has 2,000 leavers a day, nearly all of them at other brokers.
But a revoked token then got in once at each start of each server: [K41](../bugs/K41-a-late-or-partial-revocation.md). Now the server is told of 2,000 before it listens, and at each change. The figures below are from before that.

`python -m benchmarks.transport.guard --seconds 10 --no-floods`, with 15,000 connections, two threads for the server, and a busy machine. One run:

| | wall | server's CPU | guard's CPU |
|---|---|---|---|
| a coordinator starts with 20,020 revoked, until the 20 that were connected are gone | 0.69 s | 0.06 s | 0.22 s, and 5 MB |
| the next ten seconds, in which the server is told and they keep dialling | 10 s | 5.9 s | 0.26 s |
| idle | 10 s | 0.36 s | 0.01 s |

No other home lost its connection, and the longest delay of a message was 0.03 s.

Revocation now rests on the guard. So one that dies is replaced, and a new one lists all connections once. `--guard-only` serves those who run their own servers.

## `GOGC=25` is not set

The study found 100 kB a connection in place of 115, at no cost for a message. With its method, 6,000 connections and two threads, three runs of each in turn:

| | kB a connection, new | after a pass | CPU for a message, µs | for a dial, ms |
|---|---|---|---|---|
| Go's default | 74 to 82 | 108 to 113 | 39 to 43 | 1.7 to 1.9 |
| `GOGC=25` | 57 to 59 | 96 to 98 | 45 to 48 | 2.2 to 2.4 |

So it saves 12% of the memory, and costs 15% more CPU in a pass and 26% more in a storm of dials. Cores are what the target is short of: 15,000 homes take 1.7 GB beside two cores.
`hushgrid broker` passes its environment to the server, so whoever is short of memory can set it.
