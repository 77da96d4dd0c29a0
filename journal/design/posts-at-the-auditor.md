# Posts at the auditor, and keys that are only superseded

## The problem

[Signed posts](signed-posts.md) lived in the store and in each coordinator's copy, which by default is one disk ([K7](../bugs/K7-posts-on-one-disk.md)). They outlived a key by being signed again. That lost them in three ways ([J5](../bugs/J5-a-change-of-key-loses-prices.md)), and revived a thief's ([J4](../bugs/J4-a-thiefs-prices-come-back.md)).

## Which posts outlive their key

| option | why not, or why |
|---|---|
| Sign again, and keep the list of own posts in more places | It still can't tell a theft from a renewal, and an old backup has the old signature |
| Believe a post that is dated before its key ended | Whoever finds the key writes the date |
| List the stolen keys | A key that 0.3.0 revoked would count as merely superseded |
| **List the superseded keys, and believe their posts only from a copy** | Chosen. A copy took them while the key was good. The store alone proves nothing |

A backup through a coordinator's config is marked as sifted, and a restore puts its posts into the copy. A certificate that is renewed for the same key needs no rule, since the key still stands.

## How they reach a second disk

| option | why not, or why |
|---|---|
| In records | Only at the next gate, up to five minutes after the answer. And 2,000 prices would go to every home |
| Over the leader's link to the auditor | A console is another process, and must confirm posts while its coordinator is paused or follows |
| **A short call of its own to each replica** | Chosen. It changes no message and no state machine |

The call begins with one byte before TLS. With ALPN, an auditor of 0.3.0 would have taken it for the coordinator's link, and dropped the true one. It refuses the byte instead, and is then taken to hold nothing.

The copy is a file in each replica's `data_dir`, and not in the log. So it is written on a thread of its own, and never holds up a commit.

## If every copy is lost

Hosts still give the records back, so a record must say what had been posted.

| option | why not, or why |
|---|---|
| Check that the posts explain the last record's price | No new field. But a changed tariff would look like a loss, and tomorrow's prices would go unnoticed |
| **A mark: the newest post's date, the next interval's post, and the end of the prices** | Chosen. It is about 32 bytes, and only while prices wait |

A revocation voids posts on purpose, so the mark counts the stolen keys, and ends with one more. An auditor of 0.3.0 refuses any further field, so a leader writes no mark while a replica answers as that release does. Posts from after the newest record are in no mark.

## Cost

- A coordinator calls each replica every 2 s, and when the posts change.
- With several coordinators, each gate waits for one call, for at most 0.4% of the deadline.
- While the auditor is away a post is still taken, after at most 2.5 s, and is then only on the operator's disks. The answer to prices says so. To refuse it would bar a cancellation in an outage.
- `revoke --superseded` no longer voids a thief's posts. That needs `--compromised-since`, or a plain `revoke`.
- A key that an authority of 0.3.0 supersedes counts as stolen, so the authority must be upgraded first.
