# N361: with cells, `verify` and `restore` passed a record whose lists had been emptied

Status: fixed

**How it showed.** An independent tester, on real processes. In an export, `left_out` was emptied and an `excerpt` was added, which takes no key. `verify --expect` passed it, and so did `backup` and `restore`.
The console then showed nobody as left out, under the true hash. Hosts that had to catch up dropped those records, and stayed out.

**Cause.** An excerpt has its record's hash. The page says that no ledger holds one, but nothing checked that.

**Fix.** Both stores and the reader of exports parse by one function, `parse_whole`, which refuses an excerpt. So does `append`.

**Test.** `tests/ledger/test_damage_and_restores.py`: `an_excerpt_does_not_pass` and `no_store_takes`. Both failed before. In the tester's case `verify` and `backup` now refuse the forgery, and it gets no further.

**Cost.** A ledger that already took in such a forgery now reads as damaged, and needs a true backup.

An independent attack ran the forgery again on real processes, and `verify` and `backup` refused it. A backup and an export with cells from b2b75f1 were still restored. The tests were seen to fail without the fix.
