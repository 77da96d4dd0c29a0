# F4: a wrong timetable uses up the future

Status: fixed

**How it showed.** A coordinator whose `first_gate_at` was an hour early wrote stale records for an hour of gates that had not closed.
With `period_s` doubled on every node, the market stopped for as long as it had run, and `status` said fresh.

**Cause.** Each node took the timetable from its own config. The three clocks agree on the time, but nothing checked what an interval's number means.

**Fix.** The authority signs the timetable into the directory (`fleet/chain_listing.py`). A node whose config differs ends with exit code 2 and names the key,
before it opens a link or the ledger, or as soon as it gets such a directory. The period and the first gate can change only with [a new chain](F5-new-chain.md).
A coordinator also refuses a ledger whose newest record is not on its timetable. That guards a deployment whose authority has not yet listed its chain.

**Test.** `tests/authority/test_chain.py`: `another_timetable`, `mistyped_coordinator`, `period_of_a_chain` and `older_deployment`.

**Not done, and why.** Nodes could take the timetable from the directory and ignore their configs. But the console and custom equipment read the config, and a wrong one would pass unseen.

**Cost.** Directory format 6. A node with a wrong `[timetable]` no longer runs at all. A change of deadline now takes a command, and stops each node until its config follows.
An older deployment must run `hushgrid enroll DIR chain` once. Until then a wrong timetable on an empty ledger is not noticed.

An independent attack changed the deadline as the runbook says, and upgraded a live market from 567e67d and listed its chain (the outside check's lane `upgrade`). The ledger went on, and verified.
