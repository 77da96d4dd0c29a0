# N759: the `[ledger]` table that `chain` printed lacked its `path`

Status: fixed

**Found by** a reading of the code, during an independent test of the operator's tools.

**How it showed.** It was not seen on a market. Pasted over the old table, it would have the coordinator open another, empty file.

**Cause.** Only the signed keys were printed, and a SQLite file's place is not signed.

**Fix.** It prints the path that `init` writes, and says to keep any other.

**Test.** `test_the_printed_table_for_a_sqlite_ledger_names_the_file_that_it_is_in` in `tests/authority/test_chain.py`.
