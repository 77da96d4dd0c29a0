# K63: a healthy host on a lossy line was left out again and again

Status: partly fixed

**Found by** a review of the tests that had been eased since 2374d0c. It is [S26](S26-lossy-links.md) again.

**How it showed.** A stall of 3 s left a host out even after a third of its cell had stalled, and a home was out after every stall of over 0.5 s.

**Cause.** The prepared pass kept no history of any host.

**Fix.** [A cell remembers stalls](../design/a-hosts-history.md). A host that has come back from one gets 3.4 s, and so do all once a third have.

**Left.** A host's first long stall still looks like its death. So does a second in which all its answers are lost: seed 72000028 with `--cells`.
Asking it again after each echo that it returned did not mend that seed, and was not kept.

**Test.** `tests/protocol/timing/test_lossy_lines.py`. The seed is expected to fail, in `test_stories_that_still_fail`.
