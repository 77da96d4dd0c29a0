# N221: a restart after a gate with no record handed back a generator that was out

Status: fixed

**How it showed.** An independent tester found it on real processes. A generator was out, and the coordinator was down. Its agent restarted just after a gate, and gave no setpoint until that gate's deadline, so the plant could start.
One that was not restarted kept its zero.

**Cause.** [N132](N132-restart-frees-a-generator-that-is-out.md) gave the zero only with saved setpoints whose interval was still under way.

**Fix.** If the generator is out, it is told zero, marked stale, [as soon as the agent starts](N291-restart-before-a-deadline-in-an-outage.md). The note of the last setpoints says whether it is, and after a boot the journal does. The tester's case then stayed at zero.

**Test.** `keeps_its_zero_in_a_later_interval` and `after_a_boot`, in `tests/devices/test_restart_across_a_gate.py`, which failed before. `test_n221_*`, in `test_n290_n291_a_restart_while_no_records_come.py`, has the host's part.

**Cost.** A generator that was put back while its agent was down is told zero until the next record reaches it. So is one that boots on a copy of its disk from when it was out.
The first fix went by the note alone for that reason, but the first hold gave that zero anyway.

An independent attack on the first fix, on real processes, restarted a generator that was out by SIGTERM, twice in one outage, and while it was silent. Each kept its zero. One that was put back while its agent was down ran again on the next record. The test fails without the fix.

No fix is left to try.

An independent review of the second fix, by reading, found nothing new for a home's agent. For custom equipment, see [N381](N381-equipment-says-who-is-out.md). The tests fail without the fix.
