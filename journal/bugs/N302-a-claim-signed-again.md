# N302: one host and a replaced key could alter the details of a claim

Status: fixed

**How it showed.** An independent tester found it by reading, in [N141](N141-claims-in-a-key-change.md). A developer then showed it in the simulator. Hosts had granted a fresh record that was never appended.
One showed the claim signed again by a replaced key, and marked as appended. The next leader wrote the record as fresh, after its deadline.

**Cause.** Such a key needs hosts with half of the agents. They were counted by record, and any one host's claim then stood for all.

**Fix.** Of the claims for one record, one by a key in use is taken, or else the one that most agents' hosts show. That holds within a cell, and between cells. It covers `took_part` too.

**Test.** `n302` in `tests/protocol/simulated/test_claims.py`, of which four cases failed before.

**Cost.** None. Until it is revoked, that key can still lead, and have its own claims granted.

**An independent attack** ran it on real processes, with an altered host and a leader that died before its append. The record was fresh after its deadline at fd8d51c, and is now stale.
