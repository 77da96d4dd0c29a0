# N412: in an inspected cell, a very slow host of several agents is always left out

Status: fixed by [one timing rule](../design/timing-cases.md). The rest is what came before.

**How it showed.** An independent tester found it, in the simulator. In a fleet of several cells, a host of two homes lagged by 4 or 5 s. Without ratings it was left out once, and with them in every interval. At 3 s it was left out once either way.

**Cause.** A cell had 20 s for a pass, and a slow host gets at most half of what is left for each reply. [The inspection](L1-one-member-sets-the-price.md) makes five steps of three.

**Fix.** If any cell is inspected, a cell has five thirds of that, 33 s, and the leader waits as much longer for it. Both come from one function, or the leader would give up on a whole cell for one host's sake, as in [N430](N430-a-slow-liar-beside-a-generator.md).
The time still runs from the auditor's answer ([N411](N411-a-slow-inspection.md)). It does not grow past half of what is left of the deadline, so that one host or cell can't use up a short one.
In the simulator, a host that lags by 3 to 5.5 s is now left out once. Without ratings that holds up to 5 s.

**Failed attempt.** With 30 s, a lag of 4.9 s got in, but one of 5 s did not.

**Cost,** only in a fleet of several cells of which one is inspected, and then in every cell but cell 0. A cell that never gives its total holds up a pass for about 37 s, where it was 22.
A host that dawdled as long as it could, and also spoiled its sums, made a pass take 31 s. Nobody else was left out. So with such a fault, fewer passes fit the deadline.
With under 67 s left a cell gets less of the extra time, and with under 40 s none. Such a host may then still be left out, since a stale interval for all would be worse. None of this was run on real processes.

**Test.** In `tests/findings/test_n411_a_slow_inspection.py`, the cases of a lag of 4 s with ratings, and of 5 s, failed before. The second also fails if only the cell gets more time.
`test_a_cell_that_never_gives_its_total_gets_no_more_of_a_short_deadline` fails without the limit of a half.

**What is left.** With a deadline of 30 or 45 s, a host that lags by 4 s is still left out of every interval, and without ratings only of one. With 60 s it gets in. `under_a_short_deadline` is expected to fail.

**A second attempt, which is not in.** A cell got two thirds of the time left, or 85%, in place of half. In the simulator, with a host that lags by 4 s:

| share | gets in, where one pass finds the price | 1,500 homes and two passes, of a deadline of 45 s | a cell that never gives its total, of 30 s |
|---|---|---|---|
| half | at 60 s | left out, after 19 s | 25.5 s |
| two thirds | from 40 s | still left out, after 38 s | 25.5 s |
| 85% | from 30 s | still left out, after 39 s | 28.1 s |

With a lag of 4.8 s the two passes took 41 s. So one host could use up nearly all of the deadline, and gain nothing by it. A stale interval for all is worse than the bug.

Fewer steps would not do either, by reasoning. A shared host could commit and answer in one, but must answer for its edges before it leaves its copies. That is four replies. The last would begin after 12 s of the 20, with just under 4 s allowed.
