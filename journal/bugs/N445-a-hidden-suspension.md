# N445: after an earlier jump, an auditor's wrong clock could hide a leader's suspension

Status: fixed

**How it showed.** A developer found it in the simulator, while attacking the fix of [N441](N441-a-clock-that-keeps-jumping.md), which caused it. It takes three faults.
The leader's clock jumps. Within ten minutes the leader, the auditor and a host are suspended. The auditor resumes with its wall clock still behind, as in [N344](N344-resumed-with-the-old-time.md).
The host then took an old record as fresh.

**Cause.** The auditor's answer was the time that the leader had carried forward, so the leader went on. Its readings of the hosts' clocks were from before it slept, so they agreed with the auditor too.
It told the host that the old time was right.

**Fix.** That of [N503](N503-a-server-that-slept-too.md): a host whose clock has jumped ahead is answered only after a new reading of the auditor's clock.
A leader that has gone on by the auditor's word counts its own wall clock in that reading too. It still keeps its pass, so N441 stays fixed.

**Tried first.** The leader told no host the time while its wall clock disagreed, and began a new term once the record was delivered, so as to read all the hosts' clocks again.
That needed a new term in every interval while a clock kept jumping. As first written it still failed this test, and it left most cases of N503.

**Test.** `tests/protocol/clocks/test_jumps.py`: `an_auditor_that_slept_too`, whose case with an earlier jump failed before. `test_n503_a_server_that_slept_too.py` has it with cells.

**Cost.** If a leader's clock has jumped twice and is ahead, a host whose clock jumps ahead too sits out until one of the two is set, or the term ends.

**An independent attack** saw its test fail without the fix. A leader's clock that had jumped twice also kept out a healthy host: [N640](N640-one-fast-clock-kept-a-host-out.md), since fixed.
