# N622: a thief's claim kept hosts from granting, even once its key was revoked

Status: fixed

**How it showed.** An independent tester found it by reading [N451](N451-a-concentrators-votes.md)'s fix, and ran it in the simulator. A thief of a coordinator's key sent hosts a claim with the leader's own term and a very high attempt.
The key was revoked. When the auditor then went down, no stale record was written.

**Cause.** Hosts took each of the leader's later claims for one that was played again. They did not check that the claim which they held still counted.

**Fix.** (`protocol/device/chain.py`) They check that, as they do for a rival's.

**Test.** `test_n622_*` in `tests/findings/test_n451_n510_a_concentrators_word.py`, which failed before.

**Cost.** None seen.

**Read** by an independent tester, who saw its tests fail without the fix, and found no way to break it. No new attack was run.
