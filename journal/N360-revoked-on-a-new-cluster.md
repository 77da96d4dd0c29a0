# N360: a new or rebuilt etcd cluster let a revoked coordinator back in

Status: partly fixed

**How it showed.** An independent tester, on real processes. A revoked coordinator was left running, and all three members lost their `data_dir`. It took the lead of the new cluster, which blocked the restore.
Its console posted a price of 9000, and every later record was cleared with that. After a move to another cluster, its key could read and write there too.

**Cause.** Members learnt of revocations only from their `data_dir`, from each other, or from a running coordinator. A restore needs every coordinator stopped.

**Fix.** A member lets no coordinator in without `coordinators.crt`, so that file now lists the revoked keys too. The authority rewrites it when they change, and a member reads it before it starts etcd.
A member also keeps its own list beside that file, so it outlasts `data_dir`. Members ask each other before they found a cluster, so one that knows is enough.

**Test.** `tests/findings/test_n360_revoked_on_a_new_cluster.py`. The first two failed before. In the tester's cases the revoked key is refused, the restore goes through, and the price stays.
H2's test of members that tell each other now deletes the second list along with the disk, so that it still shows that.

**Not chosen.** A PEM revocation list in that file: an etcd of your own reads every block in it as a certificate. Posting the directory from `restore`: the time before it would stay open.

**Cost.** A member writes one file outside `data_dir`, and only logs a warning if it can't.
Three new machines that are all given an old `coordinators.crt` still can't know of a later revocation. [The ledger's page](../docs/ledger.md#who-may-write) and the runbook say to copy the newest.

**Still open.** An independent attack, on real processes, gave three new members a file from before the revocation. The revoked coordinator posted a price of 9000, and later records were cleared with it, with no warning.
The same followed with the *newest* file, twice, where the key was revoked at b2b75f1: the authority adds the list only when it next signs. After `enroll list` the key was refused, so the steps for upgrading now include that.
Members that are still at b2b75f1 read the new file, but not its list. `older_file` is marked as expected to fail. No fix was tried. One to try: a new cluster refuses coordinators' keys until `restore` has shown it a directory.

Upgraded members that lost only their `data_dir` refused the key. A plain etcd 3.4.23 trusted the new file, and the market cleared on it. It ignores the list, so the revoked key could read there ([H2](H2-revoked-leader.md)). The first two tests were seen to fail without the fix.
