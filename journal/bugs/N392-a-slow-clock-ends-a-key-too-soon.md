# N392: an authority whose clock was behind withdrew true records

Status: fixed by [the auditor's commit](../design/commit.md). The rest is what came before.

**How it showed.** An independent tester, on real processes. A coordinator's key was changed as documented, and the authority's clock was an hour slow at `revoke --superseded`.
Every host went back from interval 3 to 2, and set its records aside. The ledger was then put back, and no host could return them. With the clock right, all were returned.

**Cause.** A revoked key ends with the last interval whose gate has closed, by the authority's clock alone. An end can never be moved later.

**Fix, in part.** Before it ends a coordinator's key or the auditor's by its clock, the authority asks the auditor for the time. It refuses if replicas answer and none agrees within 10 s. If none answers it warns. Either way it says what time it has.
The auditor's clock never sets the end, since a thief may run the auditor. Nor can it prevent a revocation: `--trust-clock` goes through, and so does `--compromised-since`.

**A second round.** At first it missed a fast clock, by which a stolen key could sign later intervals.
And the refusal advised `--compromised-since`, which `revoke --superseded` rejects after a renewal of the same key. An independent review suspected that. The advice is now `--trust-clock`, and the clock is asked about only if a key ends by it.
An end that is too soon also costs less now. Devices stay where they are (N550), and hosts give the withdrawn records back once a later one vouches for them (N551).

**Test.** `tests/cli/test_authoritys_clock.py`, which failed before. The tester's command is now refused, and every record is kept.
For the second round, `a_fast_clock`, which failed before.

**Cost.** A node sends the authority one more frame. Such a revocation makes one more call, which takes 5 s if a replica is silent.

**What is left.** If no replica answers, there is no other clock to go by. `no_auditor_answers` is marked as expected to fail.
An independent tester ran that on real processes, with a clock that was an hour slow, and then lost the ledger. After a few more records, all 11 came back. Before the next record, 2 of 5 did, and the leader refused to go on.
With a backup taken before the directory was copied, as the warning's page says, none was lost. By a fast clock, the key may sign later intervals until it is revoked again.

**Failed attempt.** The command refused unless a replica had confirmed the clock. That closed this gap, but a silent auditor then kept a stolen key in use, which is worse: [N570](N570-a-silent-auditor-stopped-a-revocation.md). It was undone.

An independent attack tried a clock that was a day slow, which is refused, and 40 days, which was not: [N440](N440-a-clock-over-a-month-slow.md). The test fails without the fix. Other commands had the same fault: [N520](N520-recover-and-a-move-by-a-slow-clock.md).
