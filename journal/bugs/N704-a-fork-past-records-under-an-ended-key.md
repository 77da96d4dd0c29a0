# N704. After the auditor's key was ended, the ledger forked past a host in reach

Status: fixed

- **Found by** an independent test of the fix of K3.
- **How it showed.** With the log lost and the ledger restored, two intervals that one host held got second records.
- **Cause.** A host that was ahead under an ended key, or with a record from before version 6, counted as silent, and was outvoted.
- **Fix.** The leader goes by the auditor's own rule for what can be true. Such a record holds it up until a backup or an override. It is not restored, since it may be forged. See [the design](../design/a-lost-past.md).
- **Test.** `test_a_ledger_that_lacks_them_waits_for_a_backup`.
