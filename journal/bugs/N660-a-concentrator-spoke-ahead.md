# N660: a concentrator that had gone could excuse homes in a later interval

Status: fixed

**How it showed.** An independent tester found it by reading the fix of [N580](N580-a-moved-cell-had-acted.md), and ran it in the simulator. It was not run on real processes. An altered concentrator said that its homes had acted on a record that was still to come, and was then stopped.
One of those homes did not act on that record. The honest concentrator that had its cell by then knew it, but `not_acted` omitted the home.

**Cause.** Since N580 the leader keeps a cell's last health from before it moved. It counted as soon as the ledger reached the interval that it named.

**Fix.** (`protocol/coordinator/cells.py`) The leader ignores a health that is ahead of its ledger. An honest one never is, since it takes its interval from the leader's orders.
A concentrator can still misstate a record that came while it ran the cell. That is [N513](N513-a-concentrator-says-who-acted.md).

**Test.** `test_n660_*` in `tests/protocol/simulated/test_who_acted.py`, which failed before.

**Cost.** None seen.
