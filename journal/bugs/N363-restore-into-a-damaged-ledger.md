# N363: `restore` into a damaged ledger reported success

Status: fixed

**How it showed.** An independent tester, on real processes. An older record of the target was damaged. `restore` said `Added 0 records`, exited 0, and mended nothing.

**Cause.** It compared only the last record that both hold.

**Fix.** It walks the target first. If that is damaged, it exits 1 and says to restore into an empty ledger.

**Test.** `tests/ledger/test_damage_and_restores.py`: `into_a_damaged_ledger`, which failed before. The tester's case now exits 1.

**Cost.** A restore into a ledger that has records takes one more `verify`: 39 s for a full year in SQLite, and 82 s in etcd.

An independent attack ran that case again on real processes, and it exited 1. A restore into an intact ledger that had records from b2b75f1 went through. The test was seen to fail without the fix.
