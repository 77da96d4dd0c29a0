# N894: a huge batch of new homes left the others with no cover

Status: partly fixed

**Found by.** An independent test of the privacy fixes, on real processes.

**How it showed.** With 14 running homes and 130 new ones, every interval was stale as `too_little_cover`.

**Cause.** New homes are spliced into every ring, and a pass steps over only seven absent hosts.

**First fix.** Two homes that both found nobody among their backups fell back on those that they had before a batch of over twice the cell. A new home that lacks cover sits out, and makes no interval stale.
That missed many small batches, and homes that join one by one. It also left the first new homes to start with no neighbour.

**Fix.** There is now a list for each tripling of the cell, however it grew, and an edge needs only one end's list. [The design](../design/backups-in-a-growing-cell.md) has the options and the cost.

**Left.** Protocol 10 has none of this, since hosts of 0.3.0 must draw the same graph. In a cell with hardly any running home from before the batch, the first to start still sit out.

**Test.** `outnumber_the_others` and `first_of_them_to_start`, in `tests/protocol/simulated/test_new_homes.py`. `and_takes_part_too` and `under_the_first_protocol` there are expected to fail.
