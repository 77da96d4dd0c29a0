# N18: on a slow disk, rows appeared as fresh after their time

Status: fixed

**How it showed.** In the outside check's `storm_sqlite`, with seed 90210, two hosts whose syncs took 1.5 s got a record late in its interval. Their rows appeared 0.4 s after the interval had ended, with `stale_for` 0. Their `fresh_until` was right.

**Cause.** The host looked at the time before it wrote the file, and the sync came in between.

**Fix.** The gateway looks again just before it renames the file. If the time has run out, the write fails, and the host offers the rows again, marked stale.

**Test.** `tests/services/test_file_gateway.py`, which failed before.

**Cost.** Such rows come one sync later.

An independent attack let the time end before the writing began, which got past the fix: [N19](N19-time-ends-before-the-write.md).
