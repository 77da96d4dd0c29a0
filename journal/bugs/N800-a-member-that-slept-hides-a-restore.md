# N800. A plain etcd that is put back behind a paused member got a thief a second record

Status: fixed

- **Found by** an independent test of the fix of K4.
- **How it showed.** A replica and its member were paused while the other members' disks were put back. It then signed a second record.
- **Cause.** The replica looked only at its own member, which slept through both the record and the restore.
- **Fix.** After a new connection, or 1.5 s with no read, it asks the other members when they started. It is a break if one has restarted and no majority has kept running. Raft's term would not do, since the sleeper and a copy can share one.
- **Test.** `test_after_a_sleep_it_needs_a_majority_that_has_kept_running`.
- **Left.** By reading: a restored member that the replica can't reach, though its own member can. Taking silence for a break would stop a replica that reaches one member from ever signing.
