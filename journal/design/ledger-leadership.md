# Who may append

> **Superseded in part** by [commit.md](commit.md). A leader now also needs a term from the auditor.

## The problem

A dead leader must be replaced in seconds, a healthy one must not be, and a deposed one must commit nothing.
Each needless change of leader restarts a clearing, which lands in the slowest 1%.

## First version: the key lives and dies with a lease

The usual recipe: a `leader` key attached to a 2 s lease, which a thread renews, and an append that compares the
key's lease and the head in one transaction. In four tries of each fault the lead always held, and it looked
finished. In twelve, it was lost four times when etcd's own leader was paused for 4 s and woken. The likely cause is
that the woken member finds every lease overdue, and has them revoked before it learns that it leads no more.

## Second version: the lease is only a sign of life

The key is no longer attached to the lease; it names it. The fence compares the key alone, so only a rival can
depose a leader. The renewing thread takes a revoked lease out again, and a rival waits 0.6 s for that to happen.

`python -m benchmarks.ledger.etcd_leadership 12`, on an overloaded machine; the second version with a rival campaigning:

| | first | second | longest gap between appends, second |
|---|---|---|---|
| leading coordinator killed: replaced after | 1.9 to 2.1 s | 2.4 to 3.0 s | |
| an etcd follower killed: lead kept | 12 of 12 | 12 of 12 | 0.1 s |
| etcd's leader killed | 12 of 12 | 12 of 12 | 1.0 s |
| an etcd follower paused | 12 of 12 | 12 of 12 | 0.5 s |
| etcd's leader paused | 8 of 12 | 12 of 12 | 2.1 s |

A paused member accepts connections and says nothing, so the client gives each member 0.4 s and doubles that on
each lap. Requests may then land twice, or late. All are compare-and-swaps, and an append that finds its own
record at the head counts as done.

## SQLite

A file lock does the same job on one machine: the kernel frees it at death, and a paused holder simply keeps it.
One hole needed closing. A writer killed between its write and its sync leaves a record that the next process
recovers from the page cache and could sign, and a power cut would then take it back. So every connection syncs
the write-ahead log before it answers.
