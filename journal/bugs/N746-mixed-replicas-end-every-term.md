# N746. An upgraded replica beside one of ead538d1 ended every term

- **Found by** an independent test of the rolling upgrade.
- **How it showed.** No record was written in 48 s.
- **Cause.** The head counted its writes, and the old replica dropped that count, which looked like a restore.
- **Fix.** The count is gone. A replica reads the heads that it missed from etcd's history.
- **Test.** `test_new_connections_and_other_replicas_writes_are_no_break`.
