# N742: `auditor-log` said that a stale record was not countersigned

Status: fixed

**How it showed.** An independent test of the board's tools found it. A board that compared the ledger with the log would have taken the record for forged.

**Cause.** It looked only for a fresh record.

**Fix.** It looks for any record.

**Test.** `test_a_stale_record_is_shown_as_countersigned`.
