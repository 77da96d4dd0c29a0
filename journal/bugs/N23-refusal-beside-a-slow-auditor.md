# N23: a large host's refusal stops all records while the auditor is slow

Status: fixed

**How it showed.** In the simulator the auditor took 1.5 s to write each [claim](F3-another-ledger.md), and a host with most of the agents refused every grant. No record was written again.

**Cause.** After a second the leader asks the hosts. A refusal that leaves it without most of the agents means that another leader may have them, so it starts over, before the auditor has answered.

**Fix.** A refusal now shows its grounds: another leader's signed claim for another record, or a signed record that is as new. Without either it counts as silence, and the leader waits for the auditor.
An honest host always has one of them. A host may hold a true rival claim and show it only in its refusals, so after each the leader gives the auditor a second longer.

**Test.** `test_nor_can_that_host_depose_the_leader_by_refusing_while_the_auditor_is_slow` in `tests/protocol/simulated/test_claims.py`, with no grounds, which failed before, and with three false ones. `shows_only_in_its_refusals` is the other case.

**Cost.** A cell checks one signature for each refusal. `AskGrant` and `Grant` have other fields.
