# A mirror of a SQLite ledger at the auditor

## The problem

One lost disk could end the chain: see [K6](../bugs/K6-records-that-only-a-backup-holds.md).

## Options

| option | why not, or why |
|---|---|
| Back up by default | The product knows no second disk on the coordinator's machine |
| Fill the auditor's log | Its pages are evidence of openings, are only appended, and go after five weeks |
| A copy that is filled from record 0 | Records of earlier releases have no signatures, so a thief could fill it with a false beginning |
| **A copy that is filled backwards, by hashes, from a genuine record** | Chosen. It uses [the call that carries posts](posts-at-the-auditor.md), and the leader's usual request for lost records reads it |

## Cost

The coordinator makes one more call every 5 s. Each replica writes each record once more, on a thread of its own. At 2 kB a record that is about 0.2 GB a year. A ledger on etcd is not mirrored: it has three disks, and may grow by 10 GB a year. Until an upgraded market's first new record, only a backup protects the old ones.
