# N23: a large host's refusal stops all records while the auditor is slow

Status: open

**How it showed.** In the simulator the auditor took 1.5 s to write each [claim](F3-another-ledger.md), and a host with most of the agents refused every grant. No record was written again.

**Cause.** After a second the leader asks the hosts. A refusal that leaves it without most of the agents means that another leader may have them, so it starts over, before the auditor has answered.

**Not done, and why.** The leader could wait for the auditor all the same. But an honest host refuses in just that way when it has granted the interval to a leader on another store, and then both would write.
It takes two faults, and with the default `min_share` such a host can keep the market from clearing anyway.

**Test.** `test_nor_can_that_host_depose_the_leader_by_refusing_while_the_auditor_is_slow` in `tests/protocol/simulated/test_claims.py` is expected to fail.

**Cost.** No record, fresh or stale, for as long as both last. No answer is wrong.
