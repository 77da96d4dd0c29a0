# N704. After the auditor's key was ended, the ledger forked past a host in reach

Status: open

- **Found by** an independent test of the fix of K3.
- **How it showed.** With the log lost and the ledger restored, two intervals that one host held got second records.
- **Cause.** A host that was ahead under an ended key counted as silent, and was outvoted.
- **A fix that was built, and left out** until someone has tried to fork round it. Such a record holds the leader up until a backup or an override, unless the ledger has one under a newer key. It is not restored, since the key may be stolen. It used `was_genuine` in `lost_records.py` and `ledger_check._hosts_heads`.
- **Left.** A host that is ahead with a record from before version 6 still counts as silent: any one host can make that up.
- **Test.** `test_a_ledger_that_lacks_them_waits_for_a_backup` is a strict xfail.
