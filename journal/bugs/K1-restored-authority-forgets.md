# K1: a restored authority forgot confirmed changes

Status: fixed

**Found by** a reading of the manual, which admitted it.

**How it showed.** After `recover`, changes of kW since the backup were gone, and `settle` paid by the old ones. Any change that
no node had taken was dropped, even if the backup had it. Nodes took a higher version that lacked a change, unless that was a
revocation.

**Cause.** Accounts lived on one disk, and no directory said which one it was made from.

**Fix.** The index carries the newest changes to the accounts, encrypted, and names its ancestors. Whatever is lost all the same
is named, and `settle` refuses until it is entered again. See [the design](../design/restoring.md).

**Test.** `tests/authority/test_restored_register.py`, whose seeded stories put backups, lost disks and new keys among the board's
commands.
