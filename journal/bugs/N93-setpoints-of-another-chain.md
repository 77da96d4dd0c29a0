# N93: devices were told the setpoints of an old chain, or of a fork

Status: fixed

**How it showed.** In the simulator, in an attack on [N14](N14-fresh-setpoints-taken-away.md).
- A new chain begins with an empty journal, but the gateway still has the old `setpoints.csv`. If no record came for its first interval, devices held those rows, however old, as if stale for one interval.
- The runbook takes a host off a fork by stopping it and moving its journal away. If it was back within the interval, it told the fork's setpoints as fresh again, from its note, until the leader answered.

**Cause.** What was last told outranked the journal, and nothing tied it to this chain.

**Fix.** With no note and no setpoints in the journal, the equipment's word is dropped if it is for an interval that is still to come, unless the host starts [before the first gate](N171-before-a-new-chains-first-gate.md). Rows that a host marked stale as it stopped are fresh again only if its journal
has their record, or the leader calls that the newest.

**Test.** `test_n93_*` in `tests/services/host/test_last_told.py`.

**Failed attempt.** At first such a host, while it waited for the leader, gave those rows the interval before. They now stand as they are.

**Cost.** After a boot with an empty journal, a clock that is behind and no leader, devices are on their defaults and do not hold. A host that is taken off a fork still holds what its devices had, marked stale, until it takes part again.
An old chain so short that the new one has already passed its last interval is not told apart.
