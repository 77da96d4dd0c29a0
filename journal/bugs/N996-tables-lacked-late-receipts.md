# N996: CSV and Parquet exports lacked late receipts

Status: fixed

**How it showed.** An independent test of the board's tools, by reading. Such a table showed a home in `not_acted` that `settle` paid.

**Cause.** Late receipts are among a record's further fields, which only JSON lines carried.

**Fix.** Both tables have a last column, `late_acts`.

**Test.** `test_a_table_has_the_late_receipts_that_members_are_paid_by`.
