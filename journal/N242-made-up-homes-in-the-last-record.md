# N242: a thief's last record can make the next leader wait for a directory that does not exist

Status: open

**How it showed.** An independent tester, in the simulator. A stolen coordinator's key had a stale record written that counted 1,000 homes, of 15. The key was revoked. The next leader wrote nothing, and said that its directory lacked 985 agents.

**Cause.** Since [N140](N140-old-directory-has-no-witnesses.md), the newest record's count of agents shows a directory to be old. Nobody vouches for that count in a stale record.

**What to do.** `hushgrid ledger override` ends the wait, and no record is lost. N140 stays, since it kept records from being lost.

**Test.** `n242` in `tests/protocol/simulated/test_claims.py`. The case without an override is expected to fail.

**Not tried.** A directory that ends a key at the newest record's interval, or later, was signed after that record's gate. So it could be taken for new enough. That would not cover `--compromised-since`.
