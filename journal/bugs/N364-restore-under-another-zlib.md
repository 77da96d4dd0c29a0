# N364: with cells, a restore that went on under another zlib said that the histories differ

Status: fixed

**How it showed.** An independent tester suspected it from the code, and a test confirmed it. It needs a `.jsonl` source, and a target that has some of its records.

**Cause.** With cells, an export's lists are packed anew as it is read. `restore` compared the packed bytes, which the hash does not cover.

**Fix.** It compares hashes.

**Test.** `tests/ledger/test_damage_and_restores.py`: `where_zlib_packs_differently`, which failed before. It changes zlib's level, and has not been run with zlib-ng itself.

**Cost.** None.

An independent attack restored an export from b2b75f1 over an older backup, with zlib's level changed in that process. b2b75f1 refused it, and this release took it. The market then went on from the repacked records, and a host that had been away rejoined.
The test was seen to fail without the fix.
