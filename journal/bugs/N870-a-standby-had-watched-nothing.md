# N870. A standby that kept running forked a restored ledger beside a wiped log

Status: fixed

- **Found by** an independent test of the fix of K2.
- **How it showed.** The standby took over, and gave an interval a second record while the holder of the first was away.
- **Cause.** Its watch of the ledger counted from its start, though only a leader reads records.
- **Fix.** The watch counts only for as long as it has held the lease.
- **Test.** `test_and_a_standby_that_has_run_throughout`.
