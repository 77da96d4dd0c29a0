# W15: bids that were missing were taken as zero

Status: partly fixed

**How it showed.** A file with only a header was bid as homes that draw nothing. A row whose agent could not be told was dropped, and its home bid the rest. A file that was cut short within its last number was believed.

**Cause.** No rows meant zero power.

**Fix.** An agent with no rows is left out, at a file gateway and with any other equipment. A file with no last line break leaves out all. A row whose agent can't be told leaves out
those whose it may be: the agent whose number is part of the cell; or else, if each agent's rows are together, its one or two neighbours; or else all. `problems.txt` says each.

**Test.** `tests/findings/test_w15_missing_bids.py`.

**Not chosen.** Leaving out all for every such row: a line break in one home's device name would then drop its whole host.

**What remains.** A file that is cut exactly at the end of a row is a sound file, so an agent can lose its later rows unseen. Only the gateway's write and rename prevents that.

**Cost.** The format is stricter: a row for every agent, and a final line break. A row with no agent between two agents costs an innocent one its place, since nothing says whose it is. Scenarios are unchanged.

An independent attack cut a file that was in order of device within a row. Only that row's agent was left out, and one whose later row was lost bid 2 kW for 6.9. Such a file now leaves out all,
which also costs a gateway that merely omits the last line break all its homes, until it is mended. Tests that are expected to fail show the cut at a row's end, which needs an end mark in the format, and the innocent neighbour.
