# N511: an altered concentrator put an unsigned record into the ledger

Status: fixed

**How it showed.** A developer found it by reading, while [N451](N451-a-concentrators-votes.md) was being fixed, and run in the simulator. It showed a new leader a stale record with no signature, and said that most hosts held it. The leader appended that. Bytes that were no record crashed the leader.

**Cause.** If several hosts with half of the agents showed a record, the leader left the check of its signature to the cell.

**Fix.** (`protocol/coordinator/ledger_check.py`) The leader checks the signature itself, and passes over what it can't read.
A host's signed hello names the records that it shows. So a concentrator with a replaced key can't make up the hosts that such a key needs.

**Test.** `test_n511_*` in `tests/findings/test_n451_n510_a_concentrators_word.py`. All three cases failed before.

**Cost.** With over 256 hosts, a record under a replaced key needs half of the sample too.

An independent tester read the fix, and found no way round it. It was not attacked on real processes.
