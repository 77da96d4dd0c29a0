# F2: a restored ledger went by one host that had been away

Status: fixed by [the auditor's commit](../design/commit.md), but for what no design can tell. The rest is what came before.

**How it showed.** A ledger was restored, or empty. One host answered, and those that held the lost records were 25 s late. The leader wrote stale records over intervals that devices had acted on.

**Cause.** A new leader began once any host had answered and no more had for 15 s.

**Fix.** `protocol/coordinator/ledger_check.py`: no record is written until the auditor's log and hosts with most of the agents vouch for the ledger's end
([the rules](../../docs/commit.md#is-the-ledger-whole)). Cells only count, and the leader adds them up. It says whom it waits for.
`hushgrid ledger override` ends the wait. It counts only for the leader that is waiting then, so an order in an old copy of the store does nothing.

**Tests.** `tests/protocol/simulated/test_lost_records.py`, with one cell, several, and concentrators.

**Afterwards.** An independent attack tried other snapshots and orders of restart, and one large host that says nothing. It found four faults, each now mended and tested in the same file:
- After an override, a second restore took the given-up records from one host that still held them, over those that the fleet had acted on since. Now hosts with most of the agents must answer before any is restored.
- Hosts that had all lost their disks vouched for the ledger while the auditor, which knew better, was late.
- With `min_share` under a half, a silent host with most of the agents stopped a new leader for good if any other host was gone too.
- So it did alone, if the old leader died between the countersignature and the append. `LogEnd` now says who was left out.

**The auditor now knows of every record,** since each is [claimed](F3-another-ledger.md) before it is appended. That mended four more cases, tested in the same file:
- One lost stale record, which only a few absent hosts held, was written again. A successor now writes the claimed record, so it need not know whether that was ever appended. A fresh one that every host has lost comes back too.
- Several lost stale records, of which the auditor had never been asked, left no trace in its log.
- After an override and a second restore, a host with most of the agents put the given-up records back. The auditor now keeps the hash of the record that replaced them.
- A ledger and hosts that were all put back vouched for each other while the auditor was away. Without the auditor, most hosts must now have run since their newest record.

**So do the hosts that grant one.** A record that they granted while the auditor was away, and that reached only a few of them, was written again after a restore.
Each host now saves the claim in its journal before it answers, and tells a new leader, who writes the same record. The test is `hosts_granted_while_the_auditor_was_away`, which failed before.

**What is left.** The witnesses can all be wrong. If the auditor's log is put back with the ledger, and only a few absent hosts hold the lost records, everybody in reach says just what they would
if those records had never been written, and those hosts were gone for good. That must clear unaided, so no rule can do both. A test that is expected to fail shows it.
A ledger and hosts that have lost everything, while the auditor is away, likewise look like a first start.

**Cost.**
- Availability: after a start or a failover, no record is written while hosts with half of the agents are away, or the auditor and any host. Before, those intervals got stale records on time; now they get them afterwards.
  A market whose `min_share` is under a half could have cleared some of them. So could one that has just been started with most of its hosts not yet installed.
- A new leader also waits for the auditor if most hosts have restarted since the last record, as after a power cut. An empty log will do.
- A lost record is restored only once most hosts have answered, and the auditor unless all have. A large host is still waited for if a third of the other agents are away too.
- Protocol: `AskLogEnd` and `LogEnd` are new, and `Hello` and a cell's state have other fields. All nodes must upgrade together.
- Format: a host's journal has one more folder, `grants`, which is added to an older one.
