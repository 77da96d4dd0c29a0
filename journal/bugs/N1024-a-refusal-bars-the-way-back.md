# N1024: after a refused set, 0.3.0 could not read the auditor's log

Status: fixed

**Found by.** An independent test of [the census](../design/kinds-of-home.md), before it was released.

**How it showed.** A set was refused under protocol 10, and the servers went back to 0.3.0. No record was written after that.

**Cause.** A refusal is a new kind of entry, and it was written under any protocol.

**Fix.** No census is taken while every cell speaks protocol 10, as they must before a server goes back. The old `auditor-log` still can't read a refusal from under protocol 11.
The same test suspected that `enroll protocol` switches cells while a coordinator is too old. It does, and asking them failed: behind a broker the authority can't call one. The board must wait until `status` calls the cells ready.

**Test.** `leave_them_room` in `tests/privacy/test_kinds_of_home.py`.
