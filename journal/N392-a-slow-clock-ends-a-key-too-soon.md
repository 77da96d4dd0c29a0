# N392: an authority whose clock was behind withdrew true records

Status: fixed

**How it showed.** An independent tester, on real processes. A coordinator's key was changed as documented, and the authority's clock was an hour slow at `revoke --superseded`.
Every host went back from interval 3 to 2, and set its records aside. The ledger was then put back, and no host could return them. With the clock right, all were returned.

**Cause.** A revoked key ends with the last interval whose gate has closed, by the authority's clock alone. An end can never be moved later.

**Fix.** Before it ends a coordinator's key or the auditor's by its clock, the authority asks the auditor for the time. It refuses unless some replica agrees within 10 s, and says what time it has.
The auditor's clock never sets the end, since a thief may run the auditor. Nor can it prevent a revocation: `--trust-clock` goes through, and so does `--compromised-since`.

**A second round.** At first it went on if no replica answered, so the bug stayed while the auditor was away. It also missed a fast clock, by which a stolen key could sign later intervals.
And the refusal advised `--compromised-since`, which `revoke --superseded` rejects after a renewal of the same key. An independent review suspected that. The advice is now `--trust-clock`, and the clock is asked about only if a key ends by it.

**Test.** `tests/findings/test_n392_a_slow_clock_ends_a_key_too_soon.py`, which failed before. The tester's command is now refused, and every record is kept.
For the second round, `no_auditor_answers` and `a_fast_clock`, which failed before.

**Cost.** A node sends the authority one more frame. Such a revocation makes one more call, which takes 5 s if a replica is silent. An authority that can't reach the auditor needs `--trust-clock` each time, and so do its scripts.
Nothing can check a clock that the operator has vouched for.

An independent attack tried a clock that was a day slow, which is refused, and 40 days, which was not: [N440](N440-a-clock-over-a-month-slow.md). The test fails without the fix. Other commands had the same fault: [N520](N520-recover-and-a-move-by-a-slow-clock.md).
