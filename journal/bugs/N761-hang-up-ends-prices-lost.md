# N761: a closed connection to the auditor ends `prices_lost`

Status: open

**How it showed.** An independent test of the fixes to posts found it. After both disks were lost, a restart of the auditor behind a TCP tunnel let the market clear at the config's price.

**Cause.** A hang-up is taken for an auditor of 0.3.0, which refuses a mark, so that record drops the mark for good.

**Fix.** None has been tried. A last record with a mark shows that the auditor is newer.

**Test.** `test_nor_does_an_auditor_that_hangs_up_once` is a strict xfail.
