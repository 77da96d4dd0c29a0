# K1: a restored authority forgot confirmed changes

Status: partly fixed

**Found by** a reading of the manual, which admitted it.

**How it showed.** After `recover`, changes of kW since the backup were gone, and `settle` paid by the old ones. Any change that
no node had taken was dropped, even if the backup had it. Nodes took a higher version that lacked a change, unless that was a
revocation.

**Cause.** Accounts lived on one disk, and no directory said which one it was made from.

**Fix.** The index carries the newest changes to the accounts, encrypted, and names its ancestors. Whatever is lost all the same
is named, and `settle` refuses until it is entered again. See [the design](../design/restoring.md).

A plain copy of the folder had no mark, so with no `recover` and no node answering it paid by its old accounts. The register now notes
the ctime of the authority's key, which no copy keeps, and treats itself as a backup when that changes.

**Cost.** After a move to another disk, or a change of the key's owner or mode, `settle` needs a node's answer once, or `recover`. So does a 33rd change.

**What is left.** Three copies pass for the original while no node answers: an image of the disk, the register alone with no newer directory
beside it, and any copy that 0.3.0 made. We tried taking a register of 0.3.0 with no directory beside it for a backup. Such a backup then gave
no credits unless a node or its directory was still to be had, which failed two tests in `test_earlier_accounts.py`.

**Test.** `tests/authority/test_restored_register.py`, whose seeded stories put backups, lost disks and new keys among the board's
commands. `test_nor_does_a_disk_that_is_put_back_to_an_image` is expected to fail.
