# N77: a new chain took the old one's prices and orders

Status: fixed

**How it showed.** A SQLite ledger outside `data_dir` was moved to the archive, and the file `ledger.db.grid` beside it was not. The new chain's first gate took a wholesale price that had been posted for the old interval 0,
and took a generator out by an old order.

**Cause.** Posts go by interval numbers, which begin again, and named no chain.

**Fix.** They name their chain's first gate, and count in no other. By reading, the other files beside the ledger do no harm: an override counts only during one wait, and sealed totals only with the auditor's token.

**Test.** `tests/console/test_restored_posts.py`, which failed before.

**Cost.** One more field. What an earlier release posted still counts, and is marked at the next post. A console with a wrong `first_gate_at` replaces what was posted with posts that the leader ignores.
