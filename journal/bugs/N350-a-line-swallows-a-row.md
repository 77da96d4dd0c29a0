# N350: a damaged line in `bids.csv` swallowed the next agent's row, and that agent cleared without it

Status: fixed

The guesses below have given way to [a check for each bid](../design/a-check-for-each-bid.md), which also says what no reader can tell.

**How it showed.** An independent tester found it on real processes. One line break was missing. The first agent was left out, but the second took part without its 5 kW `base`, and was told fresh setpoints.
The price was 86.79 where the true bids gave 87.6. A block of zero bytes inside the file did the same.

**Cause.** A line was cut to the header's width, and blamed only on the agent in its first cell.

**Fix.** A line with zero bytes, or with the cells of two rows, is followed by an empty row whose agent can't be told. The rule for such rows leaves out the agents on both sides, or all if rows are not kept together.
So is any agent that lacks a row which it had in the last whole file. The damaged file is not kept as whole.

**Test.** `tests/services/test_damaged_bid_files.py` joins every two lines, and puts blocks of zeros at every place. It failed before.

**What is left.** A swallowed row that is new, and is the only one apart from its agent's others, leaves no trace of whose it was. Its test is expected to fail.
Only leaving out the whole host would cover it, and then one odd name of a device would cost every home there its place.

**Cost.** A name with a zero byte, or with five unquoted commas, now leaves out the next agent too.

An independent attack, on real processes, tried zeros and then 0xFF, and found [N383](N383-erased-flash-swallows-a-row.md). The tests fail without the fix.
