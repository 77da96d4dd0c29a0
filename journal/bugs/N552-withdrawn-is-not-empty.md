# N552: after `--compromised-since`, a restored ledger wrote over records that hosts held

Status: fixed by [the auditor's commit](../design/commit.md). The rest is what came before.

**How it showed.** An independent tester, on real processes. A coordinator's key was ended from over 64 intervals back. The ledger and the auditor's log were then lost, and an old backup restored.
Every host was up and held all 89 records. The leader wrote stale records in place of confirmed fresh ones, with no override.

**Cause.** A host counted as empty if the first record that it showed was under an ended key, whatever came after. One that had set such records aside counted as holding nothing newer.
With the auditor's log empty, no witness was left to object.

**Fix.** [N551](N551-healing-past-an-ended-key.md) mends the tester's case: each host shows its newest record, which vouches for the rest. Two cases were left, where that record can't vouch.

- Its countersignature is withdrawn. A host now counts as empty only if its newest record is under an ended key too. Otherwise it is ahead, and the leader waits. That is [N652](N652-hosts-that-are-ahead-counted-as-empty.md).
- It is under the ended key itself. A host now says how far its devices had come, also after a restart. If several hosts, with half of the agents that vouch, had come further than the ledger,
  the leader goes on only if the auditor's log or its newest claim reaches the ledger's end. Otherwise it waits for a newer backup or an override.

**Test.** `tests/findings/test_n552_withdrawn_is_not_empty.py`. The first failed before N551, and the second before N652, and the third before this fix.

**Cost.** One number more in a hello, and two in a cell's state, in protocol 9. If hosts have followed a thief's records and the auditor's log is lost too, the leader now needs an override.

**What is left.** No record is yet under the new key, and the auditor's log was put back with the ledger: the withdrawn intervals are written again. `put_back_with_the_ledger` is marked as expected to fail.
By reading, the same holds if the log is kept and only stale records, or one fresh one, were lost. The witnesses then say just what they say after a thief has given hosts records that the ledger never had.
No rule can tell the two apart, and to refuse in both would let a thief keep the market stopped after its key is revoked.

**Attacked** by an independent tester, who saw its tests fail without the fix. In the simulator, a whole ledger went on after a revocation with the auditor's log empty or behind.
But one concentrator could stop the market by the new rule ([N670](N670-a-concentrator-says-withdrawn.md)), and so could a thief whose key had ended ([N672](N672-a-thief-sets-the-claim-back.md)).
