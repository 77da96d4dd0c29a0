# N470: after a catch-up, a host with a slow disk took minutes to restart

Status: fixed

**How it showed.** An independent tester found it, on real processes. A host whose fsync took 0.3 s caught up on 600 intervals, and was killed and started again.
It was left out of all 14 intervals that were watched, in two runs of two. No entry was lost.

**Cause.** The fix for [N400](N400-slow-disk-after-an-outage.md) lets a draft hold 64 entries. At a start the journal links again each entry that a draft has and its folder lacks, and it synced the draft for each.
That is every entry beyond `keep_intervals`, and every one whose link a power cut undid.

**Fix.** Each draft is synced once. The host then missed one interval, and took part 8 s after its start.

**Test.** `test_n470_*` in `tests/services/host/test_slow_disk.py`. Both cases failed before. Nobody else has attacked the fix.

**Cost.** None seen.
