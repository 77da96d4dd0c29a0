# N515: after a restart, `not_acted` named an agent that has no device

Status: fixed

**How it showed.** A developer found it in the simulator, while [N200](N200-retired-and-idle.md) was being fixed. A generator took part with no bid, and its host restarted after the record. The next record named it.

**Cause.** A host that starts reads from its saved setpoints who has acted. An agent with no device has none.

**Fix.** (`services/host/store.py`) If the host joined the record's pass, such an agent counts as having acted, as it did before the restart. It does not if the host's other agents all held.

**Test.** `test_n515_*` in `tests/protocol/simulated/test_who_acted.py`, which failed before.

**Cost.** None seen.

An independent tester saw the newest tests fail with the last fix taken out, and did not attack it on real processes.
