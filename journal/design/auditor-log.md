# Where the auditor keeps its log

**The problem.** The auditor must write down each opening before it answers, up to 30 times an interval, while
the whole fleet waits. Replicas must never both grant the last opening. And a log that comes back wrong is worse
than one that is lost: with the same token and fewer entries, it would open a second set.

## One page an interval

Each append rewrites one *page*, which holds all the entries of its interval, and swaps a small *head* that
names the page's checksum. A reader that finds the head unchanged fetches nothing more. The alternative was a key
for each entry. It writes less, but reading takes several keys, and so does showing that none has dropped off the end.

    python -m benchmarks.ledger.audit_log out/audit-log

An interval here has 26 requests, each a read and an append. All is on one shared 32-core machine, at a load of 25 to 29.

| store | page | median request | p99 | an interval |
|---|---|---|---|---|
| SQLite | 400,000 homes, 60 kB | 1.8 ms | 4.2 ms | 49 ms |
| etcd, over TLS | the same | 13 to 15 ms | 28 to 41 ms | 360 to 440 ms |
| etcd, over TLS | 400 homes | 10.5 to 12 ms | 22 to 31 ms | 290 to 340 ms |

We had guessed that etcd would take a few milliseconds, and that the page's size would matter. The last row is
the best that a key for each entry could do: about a quarter less. The rest is two calls through etcd's JSON
gateway, each of which needs a quorum. We kept the pages.

| the member in use is | the request takes, in five tries |
|---|---|
| a follower, killed | 0.03 s |
| a follower, paused | 0.43 to 0.44 s |
| etcd's leader, killed | 0.42 to 0.82 s |
| etcd's leader, paused | 0.48 to 0.75 s |

## Damage begins a new log

A ledger that is damaged must wait for a backup, since its records are promised. The auditor needs only the
interval in progress, and losing that is already safe: its token is gone, and its seals stay shut. So the auditor
sets a damaged log aside, begins a new one, and says so. That costs one interval, where refusing would stop the market
until someone came. A test flips bits all over the SQLite file: the log is then whole, new or refused, and never shorter.

That test only read, and allowed a refusal. An outside test then stopped a market for good with one bit, in SQLite's count of free
pages. So we flipped 3,621 bits, one at a time, and appended five intervals after each. In 213 cases writes failed and the log was
never set aside: 199 showed only to a write, 7 made SQLite call the file read-only, and 7 an unsupported format. In 45 more, an
old page stopped every reader, and with them the warnings. Now a write that meets damage begins a new log, and readers step over
what they can't reach.

A log serves only gates that close after it was created. Two things follow.

- The auditor reads its log every second, so that a new one is begun at once. Begun at the next request, it would
  cost that interval too.
- A log created while the clock was a day ahead would refuse every gate for a day. A creation time in the future is
  therefore moved back to the present. The token still guards the interval in progress.

## What is left open

A copy of the log that is taken during an interval, and put back during the same one, has the right token and too
few entries. A running auditor notices, because it remembers what it last read. One that was restarted can't. The
operator can't do this, since it does not hold the disk, and any older copy is harmless. So wait one deadline
before restoring a snapshot of the auditor's machine, or delete the log.

## `--auditors 0`

It is an error. Someone who typed it to turn the auditor off would get four minutes of silence and then a stale record,
for each interval. To see a market with no auditor, pause the process.

## What is stored

| | |
|---|---|
| what is stored | a *page* for each interval, with all its entries and its record, and a *head* with the log's creation time, the newest page's checksum, and the newest term and record. Each starts with its own SHA-256 |
| in etcd | `audit/pages/<interval>` and `audit/newest`, under the prefix. An entry of over 16 kB is written once, under `audit/parts/`, so no request comes near etcd's usual limit of 1.5 MB |
| an append | rewrites the page and the head in one synced transaction, if the head is still the one that was read |
| size | about 60 kB an interval at 400,000 homes. Five weeks are kept, and at least 10,000 intervals: 600 MB at the default period. That is 3 GB at 60 s, and below 30 s it needs a larger `quota_gib`. At 2,000,000 homes it is 2.7 GB, and each day with a quarter of them absent adds up to 0.7 GB, so raise `quota_gib` if that lasts for days |
