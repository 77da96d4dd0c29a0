# N362: with cells, a flipped bit in the newest SQLite record's lists stopped the market

Status: fixed

**How it showed.** An independent tester, on real processes. The damage was reported, but the leader did not fetch the record from a host, as it does for a damaged header. No record was written until a backup was restored.

**Cause.** The leader took a row for intact if its header had the right hash. With cells, the lists lie beside the header.

**Fix.** It also gives the row up if the header is right and readable, and the whole is not a record. A right header that this release can't read is kept: otherwise it would drop such records one after another.

**Test.** `tests/ledger/test_damage_and_restores.py`: `gives_up_a_newest_record` flips a bit in each byte of the lists, and failed before. `keeps_a_newest_record` guards against going too far. In the tester's case the market goes on.

**Cost.** None.

An independent attack flipped a bit of the lists again, on real processes. The market went on, and the chain was whole. The test was seen to fail without the fix.
