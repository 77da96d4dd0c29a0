# K10: a bid file with no checks was cleared though it was cut or damaged

Status: partly fixed

**Found by.** A review of the project's own docs and journal.

**How it showed.** A file was cut between two rows of one agent. The later agents were left out, but that one was cleared on half its bid,
if the lost row was new, or the same cut came twice. A flipped digit is cleared too.

**Cause.** A cut was known only by the rows that an earlier file had.

**Fix.** If later agents have no rows, the agent that the file ends on is left out, however often that happens. The host asks for checks in its log.
A flipped digit is left, and so is a cut that leaves every agent a row and takes only new ones: each is byte for byte a sound file.
Only requiring checks would mend those. See [a safe default for homes](../design/a-safe-default-for-homes.md).

**Test.** `test_the_agent_that_a_cut_falls_in_is_left_out_however_often_that_happens` in `tests/services/test_unsealed_bids.py`. Two tests there, and one in
`tests/services/test_damaged_bid_files.py`, are expected to fail.
