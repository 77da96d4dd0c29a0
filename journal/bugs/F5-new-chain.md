# F5: the runbook's new start did not work

Status: fixed

**How it showed.** The runbook said to empty every disk and choose a new `first_gate_at`. One journal that was kept was healed into the new ledger, or stopped all clearing.
Revoked keys could sign again, since their last interval was now far ahead. New hosts got the old timetable from the authority's settings. The auditor's log was not mentioned.

**Cause.** Signatures and keys' ranges named only an interval, and the authority took no part in the new start.

**Fix.** `hushgrid enroll DIR new-chain` signs a directory with the next chain's number and timetable.

- A coordinator's signature covers both, so an old record proves nothing. Announcements name a version of the directory, and so a chain already.
- Keys that had ended may sign no interval. The auditor gets a new key, so the documented bytes of a countersignature stay as they are. The old directory is kept for verifiers.
- A host keeps a journal for each chain. One that was missed stops when it hears of the new chain, and says what to change.
- An old ledger or auditor's log that was left in place is refused, with what to do. On etcd each chain gets its own prefix.
- New configs are written from the directory, also after `recover`. Nodes refuse a later directory that goes back to an earlier chain.

The old procedure is now refused by every node, as [a wrong timetable](F4-wrong-timetable.md).

**Test.** `tests/authority/test_chain.py`, from `test_a_new_chain_with_another_period_clears_and_owes_nothing_to_the_old` on.

**Cost.** A new chain needs the authority, and a new `auditor.key` on each replica. As before, every host's config must be edited.
A deployment's first chain signs the same bytes as before, so listing it sets no journal aside.

An independent attack followed the runbook on etcd with a broker: a new chain with another period, a missed standby started first, and then a move whose restore was forgotten.
The standby wrote nothing and stopped, and the moved ledger was healed.
