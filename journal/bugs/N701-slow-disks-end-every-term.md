# N701. Slow disks under the replicas' log ended term after term

- **Found by** an independent test of the fix of K4.
- **How it showed.** With 1 s more for each sync, an interval with a deadline of 60 s had no record.
- **Cause.** A slow read is tried again on a new connection, and each new connection counted as a restore.
- **Fix.** On a new connection the replica asks whether the member has restarted. That interval is now fresh in 16.7 s, as on ead538d1.
- **Test.** `test_new_connections_and_other_replicas_writes_are_no_break`.
