# N21: a revoked key's claim, a slow auditor, or a failover after an override stopped the market

Status: fixed

**How it showed.** An attack on [claims](F3-another-ledger.md), in the simulator, stopped a market with one store in three ways.
1. A thief claimed an interval far in the future. The leader went on waiting after the thief's key was revoked.
2. The auditor took 1.5 s to write a claim, and the host of most agents was gone from a market that could clear without it. No record was ever written again.
3. After an override the leader claimed a fresh record and died, and its successor wrote a stale one. The auditor kept the first one's hash, and so would have called the true record given up after a restore.

**Cause.** A claim's signature was checked only when the claim changed. Each poll of the hosts that failed began a new request to the auditor, so the answer to the last one never counted.
And only the leader that had the order said which record came first after it.

**Fix.** A waiting leader checks the signature each second. A request to the auditor stands for as long as its record does. A successor names the record that it writes in place of such a first one.

**Test.** `tests/protocol/simulated/test_claims.py`: `claim_for_the_future`, `slow_auditors_grant` and `after_an_override`. Each failed before.

**Cost.** One signature is checked each second while a leader waits for witnesses.
