# A flipped bit in the ledger

## The problem

An outside test flipped one bit in one etcd member's database and restarted all three members. That member's log
ranked first, so it founded the cluster, and the other two copied its database and deleted their own. etcd has
checksums in its log and none in its database. Our campaigns had wiped disks and rolled them back, and never
altered one. It also takes 2,000 entries before etcd copies the database instead of the log, and the tests'
ledgers were shorter. In SQLite, a flip in the newest record was simply read as another record.

## Options

- **A checksum in every value.** It changes what is stored, and does not show a missing record. The chain is a
  checksum already, for all but the newest record. So a read fetches one record more than it needs, and the
  newest hash is kept apart.
- **Read etcd's database file ourselves**, to verify a stopped member. That checks our reading of the file, and
  not what etcd serves from it. Members are verified through etcd.
- **Set a bad disk aside at once.** A fault outside the disks would then empty all three, and start a new
  ledger. A damaged replica stays in place until there is a verified one to copy.
- **Cut a damaged SQLite file back to its intact start.** That drops intact records which hosts may no longer
  have. Only a damaged newest record is dropped.

SQLite drops a damaged write-ahead log silently, so each append is now checkpointed. The median append of a small
record went from 0.9 ms to between 1.6 and 1.8 ms (two runs of 500).

## Random damage

One flip or truncation a trial. "Whole" means that all three members came to serve, took another record, and
each held exactly the records written.

| all stopped, 2,300 records, the first in rank damaged | trials | whole | set aside |
|---|---|---|---|
| a flip in the database: anywhere, in a page's header, or at etcd's own keys | 61 | 61 | 24 |
| the database truncated | 20 | 20 | 20 |
| a flip in the log | 21 | 21 | 21 |
| the log truncated | 14 | 14 | 0 |
| a snapshot file flipped or truncated | 25 | 25 | 0 |

| all running, 50 records, any member damaged | trials | whole | set aside |
|---|---|---|---|
| a flip in the database | 192 | 192 | 75 |
| the database truncated | 27 | 27 | 26 |

No intact member set anything aside. A truncated log looks like an old disk, and is replaced like one. In the
trial with a truncated snapshot whose log we read, etcd started without it.

On a SQLite ledger of 40 records, 3,800 flips (half of them in headers and the schema) and 200 truncations never
gave a wrong record or a shorter chain. 1,735 left every record readable and right, and 2,265 were refused.

## Wrong guesses

- **That checking records is enough.** In 3 of the first 196 trials on running members, the members kept setting
  their replicas aside. Each member judges a transaction against its own database. A coordinator that reads a
  flipped `leader` and takes over from that value succeeds on the damaged member alone, which then confirms
  records that the others never hold. A new value of that key is now believed only from two members in a row.
- **That a disk from which etcd can't start would be noticed.** An equal member founded instead, and all 18
  truncated databases of the first run were replaced without a report. A crash of etcd now counts as damage.
- **That a busy machine made the test of a lone damaged disk time out.** It failed the same way when run alone. The
  supervisor had moved to a package of its own, which put its logger outside `hushgrid`, where only warnings are
  written. The members rightly refused to start, and no longer said why. The logger is now named `hushgrid.etcd`.

The fault campaign of [etcd-data-loss.md](etcd-data-loss.md) still loses nothing: two seeds, 136 kills, 11 wiped
and 11 rolled-back disks, and no replica wrongly called damaged.
