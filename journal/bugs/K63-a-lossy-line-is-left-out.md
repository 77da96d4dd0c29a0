# K63: a healthy host on a lossy line was left out again and again

Status: fixed

**Found by** a review of the tests that had been eased since 2374d0c. It is [S26](S26-lossy-links.md) again.

**How it showed.** A stall of 3 s left a host out even after a third of its cell had stalled, and a home was out after every stall of over 0.5 s.

**Cause.** The prepared pass kept no history of any host.

**Fix.** [A cell remembers stalls](../design/a-hosts-history.md). A host that has come back from one gets 3.4 s, and so do all once a third have.

While at most two hosts of a cell are missing, none is lost in a plan's first 1.5 s, which covers three losses running. That is 0.7 s if others still owe.
A lone death costs its clearing up to 1.1 s more. A cell that loses many homes in each interval pays nothing.

In seed 72000028 with `--cells`, a home's third ask fell while a crowd owed, so its five copies were never sent. They now go with the next ask.
In 94100187 a home was called absent in the review that sent them, so it now has the time to answer.

**What failed.** Asking again after each echo did not mend that seed. Giving every home a patience of 1.5 s passed it, but a home whose disk hangs then cost
4.6 s or more where 3.6 are allowed, a chain of dead neighbours broke its limit, and gossip under churn no longer converged.
Giving a lone home 1.5 s for each debt broke five such limits. Giving it that once, even while others owe, broke one: 5.7 s for 5.5.

**Left.** A first stall of four losses, 3 s, looks like a death, which may cost only 2 s. Beside three or more dead hosts a home still has 0.4 s.
Seed 94200003 with `--grid` still fails. There a new leader has about 4 s left, so a debt gets 1 s, and a tenth of the messages are lost. Waiting longer risks the interval.

**Test.** `tests/protocol/timing/test_lossy_lines.py`. The first stall of 3 s is expected to fail, and so is the late leader of `test_no_time_to_spare.py`.

**Since then** [the rule of doubt](../design/doubt.md) gives a home that was left out 4 s, and then 14 s, so none is left out again and again. In a cell of 1,000 homes or more, one home's first stall of over 1.5 s still costs it that interval, which is a known issue.
