# J5, G1 and G3: a routine change of key lost confirmed prices

Status: fixed

**Found by** independent tests of keys and of the ledger's tools, on real processes.

**How it showed.** A posted 300 or 777 gave way to the config's 100, in fresh records. That happened if the directory came before the new certificate (J5), if the coordinator had earlier lost its disk (G1), or if a backup from before the change was restored (G3).

**Cause.** Every ended key was taken for stolen. Posts outlived one only by being signed again, from a list on one disk.

**Fix.** The charter lists the keys that were merely superseded, and their posts stand as they are. Signing again is deleted. See [the design](../design/posts-at-the-auditor.md).

**Test.** `tests/ledger/test_posts_survive.py`, which also has seeded stories of posts, backups, lost disks, restores and new keys.
