# G6: a member said that it had caught up, without the archive

Status: fixed

**Found by** an independent test of the ledger's tools, on real processes.

**How it showed.** Three disks were replaced in turn by ones with no room for the archive. Each member said `caught up, and serving`, and a day's lists were gone from all.

**Cause.** The archivist's `catch_up` swallowed a failed copy.

**Fix.** It remembers the days that it lacks, and tries them again every 2 s. The member serves meanwhile, since the market needs no old lists. But it tells the operator to replace no other disk, and says the usual line only once it has them.

**Test.** `test_a_member_says_that_it_has_caught_up_only_once_it_has_the_archive`.
