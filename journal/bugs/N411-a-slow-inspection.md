# N411: nothing allowed for the time that the auditor's digests take

Status: fixed

**How it showed.** An independent tester timed the auditor's own code for 400,000 one-home hosts, at the 78 probes of a usual pass. It took 35 s on one busy core, of which the seals were 4.5 s.
No such fleet was run. With that delay put into the simulator, a slow host of two homes was left out of every interval, where it should be left out once.
And the leader would say that the auditor does not answer, from 21 s into each pass.

**Cause.** A cell has 20 s for a pass, from which slow hosts get their extra time. Its wait for the auditor used that up. The leader allowed the auditor time for the seals alone.

**Fix.** In an inspection, a cell's 20 s run from when the auditor's answer comes, as the leader's patience with the cell does. The leader allows the auditor 0.2 ms more for each prover, for that request only.

**Cost.** At 400,000 provers, an auditor that has really stalled over that request is reported 80 s later. Every replica is still asked at once.
The work itself remains, for each pass, also one that is dropped. So about six passes fit the deadline, where a usual interval takes one or two. One on the whole grid would not fit.

**Test.** `tests/findings/test_n411_a_slow_inspection.py`.
