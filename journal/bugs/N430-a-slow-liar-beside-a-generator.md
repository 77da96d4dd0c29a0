# N430: one slow liar got its whole cell left out, if that cell had a generator

Status: fixed

**How it showed.** An independent tester found it in the simulator, and then on real processes. It came with the fix for [N214](N214-no-cover-in-cell-0.md).
One altered host spoiled its sums, and gave each reply 6 s late. A home in another cell lacked cover, so the pass was run again. The record was fresh, and lacked all six hosts of the liar's cell.
With no generator in that cell, it lacked only the liar.

**Cause.** A cell with a generator got the patience of cell 0, three times the usual. After three passes that lack cover, that is 9 s for each reply.
The leader waits for cell 0 until the deadline, but for any other cell only about 22 s. The liar's replies took longer than that together.

**Fix.** Only cell 0 has the longer patience, as before N214. On real processes, the same case now left out the liar and nobody else of its cell.

**Test.** `tests/findings/test_n430_a_slow_liar_beside_a_generator.py`, which failed before.

**Cost.** A generator outside cell 0 has as long to reply as one in a fleet of one cell.
