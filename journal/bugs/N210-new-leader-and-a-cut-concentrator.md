# N210: a new leader wrote no record while a concentrator was cut off from its brokers

Status: fixed

**How it showed.** An independent tester found it, on real processes. A concentrator with most of the agents was cut off from its broker, and its cells moved. Then the leader restarted.
No record followed for as long as the cut lasted, and `status` blamed healthy hosts. With fewer agents, each change of leader cost those homes an interval.

**Cause.** Only the leader knew of the moves, so the next gave the cells back. Cells moved only after a delivery, and a new leader gets to none until most hosts have answered.
A leader that needs the hosts' grants, because the auditor is away, was stuck in the same way.

**Fix.** (`protocol/coordinator/cells.py`)
- The orders carry the moves, and each concentrator repeats the last that it got. They only rise, so a leader takes the highest.
- Each cell says for how long it has waited for a word from any host. While the leader takes over or commits, a cell that has waited 10 s moves.
- A cell moves to the next concentrator that is live, and is not the one that has it.

**Tests.** In `tests/protocol/simulated/test_cells.py`: `test_a_new_leader_does_not_give_them_back`, and the two after it.

**Cost.** Three new fields, in version 8 of the protocol. A cut that no leader has seen yet holds up a takeover for 10 s, for each concentrator that is tried.
A change of leader no longer shares out the cells evenly again: [the runbook](../../docs/runbook.md#concentrators) says what does. Cells whose hosts start over 10 s after the leader move too.

**Independent attack.** On real processes, the first case now clears, on SQLite and on etcd. A restart of the leader with no broker for 30 s moved the cells every 10 s, and they stayed put once it was back. Nothing broke.
