# N894: a huge batch of new homes left the others with no cover

Status: open

**Found by.** An independent test of the privacy fixes, on real processes.

**How it showed.** With 14 running homes and 130 new ones, every interval was stale as `too_little_cover`.

**Cause.** New homes are spliced into every ring, and a pass steps over only seven absent hosts.

**Tried.** Nothing was built. Hosts and cells both derive the backups, so more of them need a new protocol for the pass.

**Test.** A case of `outnumber_the_others` in `tests/protocol/simulated/test_new_homes.py` is expected to fail.
