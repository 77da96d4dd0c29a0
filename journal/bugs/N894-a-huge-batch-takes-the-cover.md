# N894: a huge batch of new homes left the others with no cover

Status: partly fixed

**Found by.** An independent test of the privacy fixes, on real processes.

**How it showed.** With 14 running homes and 130 new ones, every interval was stale as `too_little_cover`.

**Cause.** New homes are spliced into every ring, and a pass steps over only seven absent hosts.

**Fix.** Two homes that both find nobody among their backups fall back on those that they had before a batch of over twice the cell. A new home that lacks cover sits out, and no longer makes the interval stale: the first to start would have done that next. With 14 homes and 200 new ones, real processes cleared every interval.

**Not chosen.** A longer list for all, or a fall-back past any later home, would widen the operator's choice of neighbours in every fleet.

**Cost.** A home from before such a batch has up to eight more possible neighbours each way in each ring, all of whom it had before. Hosts of 0.3.0 lack the new edges, and fare as they did. Many batches that are each under twice the cell, none of them started, can still fill the lists.

**Test.** `outnumber_the_others` and `first_of_them_to_start`, in `tests/protocol/simulated/test_new_homes.py`.
