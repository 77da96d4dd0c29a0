# N383: a block of 0xFF in `bids.csv` swallowed the next agent's row

Status: fixed

**How it showed.** An independent tester found it on real processes, in attacking [N350](N350-a-line-swallows-a-row.md). Sixteen bytes of 0xFF, which is how erased flash reads, covered a line break. The next agent cleared without its 5 kW `base`. With zeros it was left out.

**Cause.** Only zeros, or the cells of two rows, counted as a sign that a row was swallowed.

**Fix.** Three bytes of 0xFF count as zeros. So does any byte that is not UTF-8, in a line with a stray quote or the wrong number of cells. The tester's case now leaves out both agents. What is left of N350 applies here too.

**Test.** `test_n383_*` in `tests/services/test_damaged_bid_files.py` puts such blocks at every place. It failed before.

**Cost.** A line that has both of those faults now leaves out the next agent too.
