# N566: a damaged page of bids.parquet cleared, though it had a checksum

Status: fixed

**How it showed.** An independent tester found it on real processes. One flipped bit doubled ten fresh setpoints, and nothing warned.

**Cause.** Checksums were not verified.

**Fix.** They are. The tester's file was then refused, with the reason in `problems.txt`. A file that is written without checksums can't be checked, so the guide now asks for them.

**Test.** `test_n566_*` in `tests/services/test_damaged_bid_files.py`, which failed before.

**Cost.** It needs pyarrow 15 or later.

**Attacked** by an independent tester, who saw its test fail without the fix. It asked for pyarrow 13, but 14 still lacks that setting, so it now asks for 15.
