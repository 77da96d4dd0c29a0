# N360: a new or rebuilt etcd cluster let a revoked coordinator back in

Status: fixed by [signed posts](../design/signed-posts.md). The rest is what came before.

**How it showed.** An independent tester, on real processes. A revoked coordinator was left running, and all three members lost their `data_dir`. It took the lead of the new cluster, which blocked the restore.
Its console posted a price of 9000, and every later record was cleared with that. After a move to another cluster, its key could read and write there too.

**Cause.** Members learnt of revocations only from their `data_dir`, from each other, or from a running coordinator. A restore needs every coordinator stopped.

**Fix.** A member lets no coordinator in without `coordinators.crt`, so that file now lists the revoked keys too. The authority rewrites it when they change, and a member reads it before it starts etcd.
A member also keeps its own list beside that file, so it outlasts `data_dir`. Members ask each other before they found a cluster, so one that knows is enough.

**Test.** `tests/etcd/test_revocations_on_a_new_cluster.py`. The first two failed before. In the tester's cases the revoked key is refused, the restore goes through, and the price stays.
H2's test of members that tell each other now deletes the second list along with the disk, so that it still shows that.

**Not chosen.** A PEM revocation list in that file: an etcd of your own reads every block in it as a certificate. Posting the directory from `restore`: the time before it would stay open.

**Cost.** A member writes one file outside `data_dir`, and only logs a warning if it can't.
Three new machines that are all given an old `coordinators.crt` still can't know of a later revocation. [The ledger's page](../../docs/ledger.md#who-may-write) and the runbook say to copy the newest.

**A second round.** An independent attack, on real processes, gave three new members a file from before the revocation. The revoked coordinator posted a price of 9000, and later records were cleared with it, with no warning.
The same followed with the *newest* file, twice, where the key was revoked at b2b75f1: the authority adds the list only when it next signs. After `enroll list` the key was refused, so the steps for upgrading now include that.
Members that are still at b2b75f1 read the new file, but not its list.

Now the file says when it was written, and every `enroll` command writes it anew. A member founds an empty cluster only if that was within a day, and otherwise logs what to do. A file from an earlier release has no date, so it is refused too.
A member that refuses gives way to the next, so one recent copy is enough. `has_a_recent_file`, with real members, failed before.
This costs availability: a first start, or a cluster that has lost all three machines, waits for a file from the authority. The second already waited for a restore. [The ledger's page](../../docs/ledger.md#who-may-write) says what to do if the authority is out of reach.

**Still open.** A key that was revoked within that day, after the copy, is still let in. `older_file` is marked as expected to fail. So is any, if the members first start with no such file and get an old one later, or are all put back to old copies of their machines.
Members can't close that gap: all that they hold is as it was before the revocation, when they had to let that key in. A shorter limit only narrows it.
To wait for `restore` to show a directory would not do, since a first cluster has no restore, and a thief could show an old one. To sign each post would, but every console and `restore` would need a coordinator's key. Neither was built.

Upgraded members that lost only their `data_dir` refused the key. A plain etcd 3.4.23 trusted the new file, and the market cleared on it. It ignores the list, so the revoked key could read there ([H2](H2-revoked-leader.md)). The first two tests were seen to fail without the fix.

An independent attack ran the second round on real processes. With a file that was three days old, new members waited, and then refused the revoked key. With one that was an hour old they let it in, as is said above.
An upgrade on intact disks was not held up. A first start three days after `init` was, until one member had a new file. That refusal stays, since members can't tell it from the attack, and wrong prices are worse than a wait whose log says what to do.
Members that had lost only `data_dir` waited too, needlessly: [N572](N572-members-that-knew-the-revocations-waited.md). The round's tests were seen to fail without it.
