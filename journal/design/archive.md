# Old lists of agents leave etcd

## The problem

At 2,000,000 homes with 2% absent, a record takes 93 kB, of which the header is 1.9. A year is 9.9 GB, and etcd stops at 8 GiB. The target was 0.3 GB a year, with every reader still getting whole records.

## Where the archive is

Only the last was built.

| option | why not |
|---|---|
| At each coordinator, with signed notes in etcd of who has which day | Coordinators have no link to each other, so a new one can't get old days. A machine that only takes backups would have no lists. A coordinator's disk is so far safe to lose |
| The same, lending days back through etcd | each backup would push 10 GB through Raft |
| An object store | one more service for a cooperative to run |
| At each etcd member | They are already three, on three sites, with a port that has mutual TLS. They already verify and mend each other. The same three disks hold the ledger as before |

It costs one more open port from the coordinators to each member, and an etcd without our supervisor has no archive.

## Decisions on the way

- **A record is appended whole, and its key is rewritten later.** The plan was a second key for the lists. This way the append is unchanged, and old ledgers need no migration.
- **A file is a SQLite ledger of one day, named by its last hash.** The existing reader verifies it, and a restore to another history can't be confused with it.
- **The second copy is verified at the moment that it is asked for,** by reading it whole. A note in etcd could outlive the disk that it spoke of.
- **A member copies the archive before it says that it serves.** Otherwise replacing three disks in turn, by the runbook, would lose it.
- **Small lists stay.** A pilot then depends on nothing new.
- **Scrubs of etcd read only headers.** Each console would otherwise pull 12 MB a second from the archives, for ever. Members scrub their own files.
- **The leader gives an archive one second.** Its reads for hosts that are behind share a thread with its appends. If none answers, the host passes over those records.

## The auditor's log

It already kept only five weeks. But each append rewrote the interval's whole page, with its sets: about 270 kB in an ordinary interval, and 2.7 MB with a quarter absent and three passes.
In etcd a large entry is now stored once, in parts of at most 512 kB. Its pages are not archived: nothing reads one after five weeks.

## Measured

`python -m benchmarks.ledger.archive`, on a 32-core machine with a load of about 50.

| | |
|---|---|
| etcd's data after 2, 8 and 14 days | 54, 168.7 and 172.9 MB. Its file stayed at 203 MB from day 7 |
| its growth from day 8 | 0.26 GB a year. Five of those six days gave 0.22 |
| each archive | 27 MB a day |
| the ledger's largest append, as JSON | 0.13 MB |
| `verify`, of 14 days | 12 s |
| a member on an empty disk | 38 s |
| the auditor's log, 2% absent | 2.7 GB for five weeks, and requests of 0.23 MB |
| the same, a quarter absent and three passes | 0.8 GB a day, and requests of 0.71 MB |

So about a week of such an outage fills the auditor's default quota. Its members warn from three quarters. Half of that is the cell of each absent agent, and a set's two bitmaps are nearly each other's complement.
The growth of the ledger's etcd goes by the generators: many more than 60 would pass 0.3 GB.

## On a running deployment

3,015 homes cleared every 2 s on three members with TLS, a tenth of them left out. One host was stopped at interval 10, and the largest at 40. The first day was archived at interval 865.
One member was then killed, and the coordinator and both hosts were started again. The host that was 855 records behind took part four intervals later, and passed over none.
The console's pages of that day, its export and its verification worked. So did `verify`, `backup`, `export`, and a `restore` into a new prefix, which was then archived in its turn. The first 40 records were the same everywhere.
