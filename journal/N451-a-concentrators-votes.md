# N451: the leader believes any concentrator's count of any cell's votes

Status: partly fixed

**How it showed.** A lead from reading, run in the simulator with the auditor down. The altered concentrator had a third of the homes.
- It reported many refusals for cells that it did not run. No record was written at all, though most hosts had granted each.
- With every host's grant lost, it reported grants for all cells. The leader wrote stale records with no witness. With two stores that could fork the ledger, which was not run.

With the auditor up, false refusals cost nothing.

**Cause.** For each cell the leader took the report with the most votes. It can't ask only the concentrator that it gave the cell to, since another leader may have moved the hosts.

**Fix.** For each cell that exists, the leader takes the most grants that any has counted, and apart from that the most refusals. Refusals matter only while grants are too few.

**What is left.** False grants. Holding each count to its cell's size would not help, since the liar in the test keeps to that. A concentrator is the operator's, and an altered coordinator can do the same.

**Left to try.** Hosts sign their grants, and the leader checks them. That is a signature for each host and record, which it need check only while the auditor is away.

**Test.** `test_n451_*` in `tests/findings/test_n450_n451_an_altered_concentrator.py`. The one for false grants is expected to fail.

**Cost.** None seen.

An independent attack killed the auditor of a fleet in cells, on real processes. Stale records went on by the hosts' grants. It tried no new lie.
