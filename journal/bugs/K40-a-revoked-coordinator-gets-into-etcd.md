# K40: a revoked coordinator can still get into etcd

Status: open

**How it showed.** A reading of the manual and the journal. It takes a shared key, new members with an old `coordinators.crt`, a key that a restored authority forgot, or an etcd of one's own. The thief sets no price, but can delete records, which the auditor gives back.

**Cause.** etcd refuses only the serial numbers that its member has been told of. The authority does not know the shared key or a forgotten one, and a new member knows only its file.

**No fix yet.** [H2](H2-revoked-leader.md) shows that no member can tell the holders of a shared key apart. [N360](N360-revoked-on-a-new-cluster.md) built a limit of a day on the file's age: a file an hour old still let the thief in, and an honest first start three days after `init` had to wait. It was not put back, since it refuses ordinary use. Left to try: members that let coordinators in only once the auditor has shown them a directory.

**Test.** Two in `tests/etcd/test_revocations_on_a_new_cluster.py`, and `test_a_coordinators_forgotten_key_to_the_ledger_is_revoked_with_it`, are expected to fail.
