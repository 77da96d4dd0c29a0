# N141: during a change of key a leader's claims counted for nothing, and two stores forked

Status: fixed

**How it showed.** An independent tester, on real processes. One name led to two etcds, while the leader was at step 1 of a change of key: the directory listed its new key, and it still had the old. Both leaders committed a fresh record for one interval.

**Cause.** A claim counted only under the coordinator's newest key, until the directory's date for it. But a coordinator leads with any key whose certificate stands.

**Fix.** A claim is signed with the key of the leader's links, and carries its certificate. It also counts while that is neither revoked nor expired, which is when peers let the leader in. A revoked key's claim still counts for nothing ([N21](N21-claims-that-stop-the-market.md)).
That alone let one host and a replaced key put a forged stale record into the ledger, as in [F8](F8-forged-record-under-an-old-key.md). So under such a key, a new leader takes a claim from hosts only if several, with half of the agents, show it.

**Test.** `tests/findings/test_n141_claims_in_a_key_change.py`, of which four failed before. `a_replaced_keys_claim` in `tests/protocol/simulated/test_claims.py`, of which two failed without the second rule. The tester's case no longer forks.

**Not chosen.** To let no such coordinator lead would stop a market that has one coordinator, at every change of key. To believe every key that is not revoked would believe expired ones.

**Cost.** A change of protocol: each claim is longer by a certificate. A thief of a replaced key can have claims granted by the auditor until `revoke --superseded`, as it can lead until then.

**Afterwards.** An independent attack ran the two stores again, with no fork, and read the code for a revoked or expired key that counts. It found none, but found [N241](N241-a-granted-claim-in-a-key-change.md).
By reading: until it is revoked, a replaced key and one host can sign a claim that half have granted again, with another `took_part` or `is_appended`. That is [N302](N302-a-claim-signed-again.md).
