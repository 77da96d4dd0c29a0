# N200: `not_acted` omitted a participant that had just been retired

Status: fixed, by [a record that lists who was enrolled](../design/record-lists.md). What follows is from before that.

**How it showed.** The outside check found it on real processes, in `storm_changes` and then in `retired_idle`. A host did not act on its record, and one of its homes was retired before the next.
That record named the host's other homes, but not this one. W22's fix had added the exception to `docs/ledger.md`, which made the promise weaker. It is gone again.

**Cause.** The leader, the cells and the hosts all spoke only of the agents in their newest directories.

**Fix.** The leader goes by the participants of the pass, and by the generators of its record. A host says of all the agents that it has ever had whether they acted, so a retired one that did is not named.
The auditor's copy of a claim has all the participants again, for a successor that lacks the sealed totals.

**Test.** `tests/protocol/simulated/test_who_acted.py`, four cases of which failed before. The lane `retired_idle` was `BROKEN` before, and is `kept`.

**A second round.** If the leader, the sealed totals and the auditor's log were all lost in that same interval, retired homes were omitted. Now the hosts that the leader runs itself keep the whole list with their grant, and one of them is enough.
That case of the test failed before. Their claim is larger by at most a bit for each agent. The hosts of a concentrator get no list: at up to 50 kB, 400,000 of them would take 20 GB an interval.

**What is left, and why.** If none of those hosts shows its grant either, no copy of the list is in reach. The record and the directory are then the same whether a home was retired just before the pass or just after, so no rule can tell.
It would take a new format of both. A case that is expected to fail shows it.

**Cost.** Each answer of a host to a record has four more bytes for each of its agents that was ever retired. The leader signs each claim twice.
A new leader names the last participants of a host that was revoked in that interval, since it can't confirm to that leader. The same holds for any host that is down.

An independent attack on real processes retired eight homes that had acted, four of them alone on their hosts, and restarted the coordinator, their hosts or both before the next record. None was named. Four cases of the test fail without the fix.

An independent tester saw the newest tests fail with the last fix taken out, and did not attack it on real processes.
