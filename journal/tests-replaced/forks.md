# Tests changed with the last two forks

| old test | promise | guarded now by |
|---|---|---|
| `protocol/auditor/test_commit.py`: the xfails `test_a_replica_that_was_not_asked_...[False]` and `test_no_record_follows_a_forged_head_just_after_an_upgrade` | one record for each interval | The same tests, with no mark and more assertions. The log in memory counts a break when it is put back. `ledger/test_audit_log.py::test_a_replica_counts_a_break_...` shows that on a real etcd |
| `protocol/simulated/test_forged_history.py` | the market goes on once a forged ledger is removed | The same test. After an honest leader it no longer wipes the log or boots the auditor |
| `privacy/test_auditors_log_put_back.py`: the xfail `test_a_replica_that_was_never_asked_...` | one exact set in an interval | `[False]` is the same xfail. `[True]`, in which the replica has read the log, is new and passes |
