# N221: a restart after a gate with no record handed back a generator that was out

Status: partly fixed

**How it showed.** An independent tester found it on real processes. A generator was out, and the coordinator was down. Its agent restarted just after a gate, and gave no setpoint until that gate's deadline, so the plant could start.
One that was not restarted kept its zero.

**Cause.** [N132](N132-restart-frees-a-generator-that-is-out.md) gave the zero only with saved setpoints whose interval was still under way.

**Fix.** If the note of the last setpoints says that the generator is out, it is told zero, marked stale, as soon as the agent starts. The tester's case then stayed at zero.

**Test.** `keeps_its_zero_in_a_later_interval`, in `tests/findings/test_n220_n221_restart_across_a_gate.py`, which failed before.

**Not chosen.** Going by the journal. An old copy of it would stop a generator that had since been put back.

**Cost.** A generator that was put back while its agent was down is told zero until the next record reaches it.

**What is left.** A boot loses the note, so the zero then comes only with the next record or deadline. A test that is expected to fail shows it.

An independent attack on real processes restarted a generator that was out by SIGTERM, twice in one outage, and while it was silent. Each kept its zero. One that was put back while its agent was down ran again on the next record. The test fails without the fix.
