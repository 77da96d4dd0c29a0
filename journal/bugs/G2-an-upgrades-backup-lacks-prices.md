# G2: the upgrade's backup of etcd silently lacked the prices

Status: fixed

**Found by** an independent test of the ledger's tools, on real processes.

**How it showed.** A ledger of 2374d0c was backed up by the new release, and restored. Both commands said nothing, and the market cleared at 100 for a posted 300.

**Cause.** Unsigned posts in etcd may be a thief's, so a backup always dropped them. A restore could also overwrite unsigned posts that still waited to be adopted.

**Fix.** A backup keeps them if it is made from a coordinator that would adopt them as it starts, which is the same trust. Otherwise both commands say what is missing. No restore overwrites unsigned posts.

**Test.** `test_an_upgrades_backup_of_etcd_has_the_unsigned_posts_or_says_that_it_lacks_them` and `test_no_restore_overwrites_unsigned_posts_that_wait_for_the_first_start`.
