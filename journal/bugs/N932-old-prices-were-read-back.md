# N932: a console on an old disk briefly read back old prices

Status: fixed

**How it showed.** An independent record of clients' requests under faults, on real processes: for half a second after a restore, `GET /api/prices` gave prices that had been replaced.

**Cause.** It checked only that the records were current. The auditor's posts reached the store a moment later.

**Fix.** Until the auditor has answered a console once, a read of prices or controls asks it first, as a post does.

**Test.** `test_a_console_on_an_empty_disk_reads_back_the_auditors_prices`.
