# N242: a thief's last record can make the next leader wait for a directory that does not exist

Status: fixed

**How it showed.** An independent tester, in the simulator. A stolen coordinator's key had a stale record written that counted 1,000 homes, of 15. The key was revoked. The next leader wrote nothing, and said that its directory lacked 985 agents.

**Cause.** Since [N140](N140-old-directory-has-no-witnesses.md), the newest record's count of agents shows a directory to be old. Nobody vouches for that count in a stale record.

**Fix.** The directory says when it was signed. One that was signed over 10 s after the newest record was written has all of that record's agents, so the count is then ignored. A revocation makes such a directory, with or without `--compromised-since`.
A record that says it was written in the future is taken to be from its gate. If the thief wrote again after the revocation was signed, run the same `revoke` again, which signs a newer directory.

**Not chosen.** To go by the interval at which a key was ended would not cover `--compromised-since`.

**Test.** `n242` in `tests/protocol/simulated/test_claims.py`, of which both cases of a revocation failed before. The others show that an older directory still waits.

**Cost.** The directory's format is 8. An authority whose clock is fast makes its directory seem newer by that much, and N140's count is ignored for so long.

**An independent attack** ran it on real processes, with an altered coordinator as the thief. The next leader waited at fd8d51c, and now clears. The cost of a fast clock was not run.
