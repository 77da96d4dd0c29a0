# N999: a host whose clock steps before the first record is left out

Status: fixed

**How it showed.** A campaign of new seeds: 94000082, 94000249 and 94200179 (`--grid`) each leave out a healthy home in interval 0.

**Cause.** After a step, a host needs the time in the auditor's signed head. The auditor signs no head while its log is in doubt, as it is from the first gate to the first record.
In 94000249 the step also falls just before the host reads its bids, which looks like a suspension.

**Fix.** The auditor signs the time alone, as `SignedTime`, while its log is in doubt.

**Test.** `tests/protocol/clocks/test_before_the_first_record.py`, and those seeds.
