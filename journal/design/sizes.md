# Sizes: what one member can make another hold

Any host could send a frame of 64 MB, and [budgets](floods.md) count only the CPU time of reading it. Outside testing found three ways round them.
A 60 MB record in a `Hello` was unpacked before its signature was checked. A 60 MB `Acted.idle` was cheap to read, and costly at every use afterwards.
And `Shares.digest` was kept with an early frame, but not counted. A fourth attack took each broker to 1.5 GB.

## Frames

`transport/sizes.py` works out a limit for each sender and receiver from the directory. At the usual 1,924 prices, a host of one home may send
161 kB to a neighbour and 686 kB to a coordinator. A direct link refuses a frame at its header, and a session at the first part that passes the limit.
The sender is cut off at once, since an honest one checks the same limit before it sends.

- **Edges are bounded, not counted.** Backup neighbours change the graph from pass to pass, but an agent never has more than six edges each way on the rings.
  A test holds the bound against drawn graphs, imposed ones too.
- **Agents that have left still count,** so a limit covers a pass that began under an older directory.
- **A new directory can't be bounded by the old one.** So a coordinator may still send 64 MiB. A host may pass on one of twice the present size.
  If a fleet grows faster than that, and a leader has not been given the new directory, that leader cuts off the small hosts that offer it.
- **A `Hello` stops taking records at 256 KiB.** Sixty-four records of a town could be 6 MB. A leader that is healing its ledger asks again.
- **A record's signature is checked first,** for any interval, and again once its interval is known. Its lists may then name a million agents more than the
  directory has. An exact bound would let a leader with an old directory overlook a lost record, and write a second one.
- **A message with a field too many is refused.** The decoder used to skip it, and an array that pointed into the frame kept all of it in memory.

## Fuzzing

    python -m benchmarks.transport.fuzz_member --frames 2000 [--direct]

A real host also sends messages that are drawn from the `Message` union, with extreme values and with the nonces and pass numbers that it has seen.
Its victims run with budgets off, or they would cut it off at the ninth. At last it sends 8 MB. Another home sends nonsense to the broker. Seven hosts, 20 seeds each
([raw](../../benchmarks/results/fuzz-member.jsonl)):

| links | frames | intervals | stale | honest homes left out | exceptions | most growth of a node | of the broker |
|---|---|---|---|---|---|---|---|
| broker | 44,184 | 350 | 0 | 0 | 0 | 10 MB | 38 MB |
| direct | 43,819 | 1,322 | 0 | 0 | 0 | 11 MB | |

In every run the leader and every honest host cut it off, and named it.

## The broker's memory

A NATS server keeps a copy of a message for each subscription, until the client reads it. It can limit subscriptions for each connection, but
connections only for a whole account.

**First try: fewer subscriptions, and no sending to oneself.** That ended the reported attack. But the fuzzer then filled the broker again:
the messages that honest nodes send a home are copied just the same, and a home can open more connections. A low limit also kept a host from
naming all its neighbours while it shuts one out.

**Queue groups.** A server gives a message to only one member of a queue group, on whichever connection, and a token can say which groups a client may join.
One group would be best. But a connection that died in silence stays a member for minutes, and would take half of a home's messages. So there are eight, each
connection takes the next, and the number is kept on disk. A host that loses its disk and its connection together has one chance in eight of
losing messages for those minutes. A scoped key's template did not work with a queue group, so each token now carries its own rights, and older tokens must be replaced.

The leader's beacon is read outside any group, so its few bytes are still copied for each subscription.
Headers are off, since with them a server answers each message that nobody reads. A client that does not read is dropped after 20 s, where it was 120.

    python -m benchmarks.transport.broker_memory

The server's peak memory in MB, from 17 when idle. Four connections that each ask for 2,040 subscriptions and never read. Single runs of 60 s, or 20 s
where the rate is unlimited ([raw](../../benchmarks/results/broker-memory.jsonl)).

| the home | uplink | before | after |
|---|---|---|---|
| sends to itself | 20 Mbit/s | 1,331 | 27 |
| | unlimited | 1,253 | 47 |
| has the server answer that nobody reads | 20 Mbit/s | 185 | 25 |
| pings | 20 Mbit/s | 200 | 134 |
| | unlimited | 2,341 | 2,341 |
| publishes what it may not | 20 Mbit/s | 1,232 | 463 |
| and an accomplice send to each other | 20 Mbit/s each | 2,452 | 1,111 |

A server queues its own answers to pings and refusals, and also logs each refusal: 2.3 GB in that minute. NATS's one cap, `max_pending`,
is the same for every client, and the leader and large hosts need its 256 MB. So the last four rows took a [guard](floods.md#a-guard-beside-each-broker),
which closes a host's connection once it is far behind. With it they are 117, 243, 25 and 380 MB, and the log is 28 MB.
