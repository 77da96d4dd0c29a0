# N513: an altered concentrator said that other cells' agents had acted

Status: fixed

**How it showed.** A developer found it by reading, while [N451](N451-a-concentrators-votes.md) was being fixed, and run in the simulator. The generators' host died before a record. A concentrator listed them as having acted, so the next `not_acted` omitted them. A list of the wrong length crashed the leader.

**Cause.** The leader joined the cells' lists without looking at them.

**Fix.** (`protocol/coordinator/cells.py`) A cell's list counts only for its own agents. No concentrator runs cell 0, which has the generators that have hosts of their own.

Its own cells' agents now count only by [their hosts' receipts](../design/receipts.md).

**Test.** `tests/protocol/simulated/test_receipts.py`.

**Cost.** 12 bytes for each agent, in a cell's report.

An independent tester saw the tests fail with the first fix taken out, and did not attack it on real processes.
