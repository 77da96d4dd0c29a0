# N445: after an earlier jump, an auditor's wrong clock can hide a leader's suspension

Status: open

**How it showed.** A developer found it in the simulator, while attacking the fix of [N441](N441-a-clock-that-keeps-jumping.md), which caused it. It takes three faults.
The leader's clock jumps. Within ten minutes the leader, the auditor and a host are suspended. The auditor resumes with its wall clock still behind, as in [N344](N344-resumed-with-the-old-time.md).
The host then takes an old record as fresh.

**Cause.** The auditor's answer is the time that the leader has carried forward, so the leader takes it that it did not sleep. An auditor that lies could say the same.

**Why N441's fix stays.** Without it, one wrong clock stops the market for as long as it keeps jumping. This needs that clock and N344's fault too, and N344 alone gives the same result on a host.

**No fix has been tried yet.** The leader could also ask the hosts for their clocks after each jump, and go on only if most of them agree.

**Test.** `tests/findings/test_n441_a_clock_that_keeps_jumping.py`: `an_auditor_that_slept_too`, whose case with an earlier jump is expected to fail.
