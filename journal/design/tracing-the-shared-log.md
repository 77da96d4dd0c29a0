# A replica believes a shared log only as far as it can trace it

Supersedes the rule of [A replica that was away](commit.md#a-replica-that-was-away).

## The problem

That rule guessed at a restore from a new connection, a count in the head, and the clock. Independent tests broke each guess.
Slow disks make new connections (N701), ead538d1 drops the count (N746), and a clock can be behind (N703). The write was not covered at all (N702).

## The rule

A replica must be able to list every head between two of its reads, each no earlier than the last. etcd's history gives the list, and is
true as long as the member's process has kept running. A write names the revision that was traced, and goes only on that connection.
Anything else is a break. The replica then signs nothing after the end that it finds, until a new term has asked the hosts, or another replica has signed.

| option | |
|---|---|
| Wait longer for a read | Not built. Some disk is always slower, and a paused member would cost that wait |
| Ignore heads that have no count | Not built. A restore during an upgrade would pass |
| Ask a member on each new connection when its process began, and read missed heads from its history | Chosen. It needs no field in the head, and no clock at the replica |

| one run each, on four shared cores | 72bafb78 | now |
|---|---|---|
| 1 s more for each sync, and a deadline of 60 s | no record | fresh in 16.7 s, with one term ended |
| one replica of two upgraded, for 48 s | no record | six of six fresh, with one term ended |

The first draft ended the doubt at any later record. But a thief could show the first of two lost records, and use the hosts' old signatures for the second.

## What it costs

- A restart of the replica in use, or of its member, costs one takeover at the next record, even if it was between two gates. Until that record the replica signs no head.
- A standby makes one more read for each head that it missed, up to 64. More than that is a break.
- If etcd's `/metrics` lacks `process_start_time_seconds`, every new connection is a break.
