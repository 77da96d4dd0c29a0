# H2: revoking the leader did nothing, and a revoked coordinator could write the ledger

Status: fixed by [signed posts](../design/signed-posts.md). The rest is what came before.

**How it showed.** The new directory was given to a follower, and not to the stolen leader. The leader went on committing, and devices
acted. Even a coordinator that had stood down kept the key to etcd that all shared, and could write or delete records.

**Cause.** Only a leader passed directories on. And etcd knew nothing of the directory.

**Fix.**

- A follower passes on a directory that revokes a coordinator's key at once, to the auditor, the concentrators and its hosts. They close
  their links to that coordinator, so it gets no countersignature and reaches no device.
- The authority gives each coordinator its own certificate for etcd, whose serial number follows from its record key. Any coordinator
  posts the directory in etcd. Each member checks the signature, adds the revoked keys to etcd's revocation list, and restarts etcd, which
  checks the list only as a connection is made. The thief's lease then ends, and an honest coordinator leads.
- `init`, `chain` and `new-chain` refuse `--etcd-cert` and `--etcd-key` (`no_command_gives`, which failed before).

**Test.** `tests/etcd/test_revoked_coordinators.py`. With a shared key, the first test failed before, as no other node got the
directory. The others can't be set up on the older code. With the members' restart taken out, the test of an old connection fails.

**Still open.** A key that is shared from an earlier release can't be revoked by the authority. One test is marked as expected to
fail, and [the ledger's page](../../docs/ledger.md#who-may-write) says how to move on. What a thief wrote before the revocation stays.
No member can tell the thief from an honest coordinator while both hold the same key, and that is all that such members trust. Any new key or authority that was announced to them through etcd could be the thief's own.
So somebody must carry `coordinators.crt` to each member, and a new key to each coordinator, which is what that page says. `the_pages_steps` follows it with real members, after a theft: the records stay, and the shared key is refused.

**Not tried.** etcd's users and roles, which would need a root password on every member.

**Cost.** With an etcd of your own, a certificate from its authority must be named in each coordinator's config by hand. Each revocation of a coordinator's key, a routine one too, restarts all three etcd, and a follower may pass the directory on in mid-clearing. Members need
`coordinators.crt`, and a change of key has one more file to copy. The enrolment authority can now make keys to the ledger.
A member that is verifying a new copy acts on a revocation only when it has finished.

An independent attack had the thief post 325 MB of rubbish beside the directories before it was revoked. On a busy machine it was not shut out within a minute.
A member that could not list the directories in time gave up its watch each time, and so never saw a revocation. It now keeps watching
(`posted_more_than_it_can_list`, in which the listing is made to time out, and which failed before). The same attack then failed, though on a quieter machine.
Until it is shut out, a thief has all of etcd's powers, and could also remove members or fill the quota. The ledger must then be moved to a new cluster.

An independent tester saw `no_command_gives` fail without the refusal of a shared key, for all three commands. That refusal was not attacked further.
