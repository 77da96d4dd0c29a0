# W15: bids that were missing were taken as zero

Status: fixed

The guesses below have given way to [a check for each bid](../design/a-check-for-each-bid.md), which also says what no reader can tell.

**How it showed.** A file with only a header was bid as homes that draw nothing. A row whose agent could not be told was dropped, and its home bid the rest. A file that was cut short within its last number was believed.

**Cause.** No rows meant zero power.

**Fix.** An agent with no rows is left out, at a file gateway and with any other equipment. A file with no last line break leaves out all. A row whose agent can't be told leaves out
those whose it may be: the agent whose number is part of the cell; or else, if each agent's rows are together, its one or two neighbours; or else all. `problems.txt` says each.

**Test.** `tests/services/test_unsealed_bids.py`.

**Not chosen.** Leaving out all for every such row: a line break in one home's device name would then drop its whole host.

**A cut at the end of a row.** A file may end in the line `end`, and once one has, all must. For gateways that write none, the host keeps which rows the last whole file had (`last_rows.py`).
Agents whose rows came after all that are still there are left out, until a second file lacks just the same. That list also says whose a row with no agent is. And the rest of a row that a line break has split goes with its beginning.

**What remains.** Without `end`, a file that lost only new rows is byte for byte that of a gateway which never had them. So is one that is cut twice at the same row. And a new row with no agent may be either neighbour's.
Tests that are expected to fail show the first and the last. No reader can mend these, since it is given the same bytes in both cases.
For the last, `either_neighbours_file` makes one damaged file from two whole ones: whichever neighbour is let in may bid what it did not.

**Tried, and left out.** Demanding `end` of every file. That closed the first two, and made the comparison of files needless. But an upgrade would have shut every existing gateway out of the market. It left out every agent of every gateway that was written to the earlier documents,
though their files were whole: the walkthrough's, the benchmarks' and the outside check's all lack that line. A gateway that writes it is safe already.

**Cost.** The format is stricter: a row for every agent, and a final line break. Without `end`, an agent whose rows at the very end of the file are dropped on purpose sits out until the file is written again. Scenarios are unchanged.

An independent attack cut a file that was in order of device within a row. Only that row's agent was left out, and one whose later row was lost bid 2 kW for 6.9. Such a file now leaves out all,
which also costs a gateway that merely omits the last line break all its homes, until it is mended.

A second attack hid a cut in two ways, both now mended: in a file in order of device and then interval, and after a read for one newcomer, which made the host forget the others' rows.
The same cut twice now has its test that is expected to fail. The rule also needs the rows to keep their order from one file to the next.
