# N672: a thief could keep the market stopped after its key had ended

Status: fixed by [the auditor's commit](../design/commit.md). The rest is what came before.

**How it showed.** An independent tester found it in the simulator and then on real processes, while attacking [N552](N552-withdrawn-is-not-empty.md), whose fix caused it.
A thief of a coordinator's key gave hosts a stale record, and claimed an old interval at the auditor. Its key was ended. The ledger and the auditor's log were whole, but the leader waited for an override.

**Cause.** Only the auditor's newest claim could vouch for the ledger's end, and any coordinator's key can replace that claim.

**Fix.** The auditor's log vouches too, if it has reached the ledger's last interval. No claim can set that back.

**Test.** `test_n672_*` in `tests/findings/test_n670_n672_one_member_and_withdrawn_records.py`. The case of an old claim failed before. The case on real processes now passes.

**Cost.** None seen.

**What is left.** The same wait follows if the auditor was away for all of the ledger's last interval. The witnesses then say just what they say if its log was put back further than the ledger.
To go on would write over confirmed records in that case, so the leader waits for an override. That case is expected to fail.
