# N392: an authority whose clock was behind withdrew true records

Status: partly fixed

**How it showed.** An independent tester, on real processes. A coordinator's key was changed as documented, and the authority's clock was an hour slow at `revoke --superseded`.
Every host went back from interval 3 to 2, and set its records aside. The ledger was then put back, and no host could return them. With the clock right, all were returned.

**Cause.** A revoked key ends with the last interval whose gate has closed, by the authority's clock alone. An end can never be moved later.

**Fix, in part.** Before it ends a coordinator's key or the auditor's, the authority asks the auditor for the time. It refuses if it is over 10 s behind every replica that answers.
The auditor's clock never sets the end, since a thief may run the auditor. Nor can it prevent a revocation: `--compromised-since`, with the interval that the refusal names, goes through.

**Test.** `tests/findings/test_n392_a_slow_clock_ends_a_key_too_soon.py`, which failed before. The tester's command is now refused, and every record is kept.

**Cost.** A node sends the authority one more frame. Such a revocation makes one more call, which takes 5 s if a replica is silent.

**What is left.** If no replica answers, there is no other clock to go by. A test that is expected to fail shows it. To refuse then would keep a stolen key in use for as long as the auditor is away.
By reading, `recover` and a move of the ledger also take an interval from the authority's clock, unchecked. That was not run.

An independent attack tried a clock that was a day slow, which is refused, and 40 days, which was not: [N440](N440-a-clock-over-a-month-slow.md). The test fails without the fix.
