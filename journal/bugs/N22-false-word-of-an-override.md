# N22: a thief's false word of an override keeps a ledger from being healed

Status: fixed

**How it showed.** In the simulator a thief of a coordinator's key made one [claim](F3-another-ledger.md), which named false hashes as the first records after overrides. The key was revoked.
The ledger was put back later, and the leader would not restore the true records, which it took for given up.

**Cause.** The auditor carries those hashes from claim to claim, and nobody signs them. So a revocation does not withdraw them.

**Fix.** The auditor drops those of the claimed interval and later ones, unless the new claim names them. So the thief has no say about records that are written after it.
And a record is not taken for given up if the records that hosts show lead from it to the auditor's newest claim, which a key in use has signed.
A cell shows 64 records at once. If the ledger has lost more, the leader has each cell trace the chain back from the claim, 64 at a time, from eight hosts that it draws. Hashes link them, so no host can falsify that.

**A second round.** If the ledger lost the records while the thief's claim was still the newest, there was no honest claim to trace from. The developer found that while testing the trace.
To drop the hashes whenever that claim's key is not in use would be wrong: a routine change of key would withdraw the true ones, and a record that was given up could come back.
So the auditor notes in which interval it was last told of an override, and the hashes are withdrawn only if the claim's key may not sign that interval. `revoke --compromised-since` does that, as it does for records.
After a plain `revoke`, what the key said earlier stands, since nothing else tells a thief's order from the operator's.
The developer also found that a thief could put its hashes on an honest leader's old claim. They now count only up to the claim's interval, and not against its own record.

**Test.** `tests/protocol/simulated/test_claims.py`: `revoked_thiefs_word`, `many_records_are_lost`, `several_batches` and `an_empty_log_ends_that`.
For the second round, `before_an_honest_leader`, `before_the_theft` and `old_claim`, which failed before, and `a_true_override_outlasts`.

**Cost.** Protocol: version 8. A claim has one more field. While a leader waits for such a chain, eight hosts in each cell send it a batch every 3 s.

An independent tester read the tracing of the chain, and saw its ten tests fail without it. Nothing was found. It was not attacked on real processes.

Another ran the second round on real processes, with an altered coordinator as the thief. The leader waited at fd8d51c, and now gets every record back.
That tester also saw that a false hash can take the true ones with it: [N522](N522-a-false-override-withdraws-true-ones.md).
