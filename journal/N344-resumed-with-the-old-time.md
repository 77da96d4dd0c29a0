# N344: a machine that resumes with its wall clock behind takes an old record as fresh

Status: open

**How it showed.** A developer found it in the simulator, while attacking the fix of [N340](N340-a-suspended-machine.md).

**Cause.** Some hypervisors leave all of a guest's clocks where they stopped, until NTP sets them. The host then reads a `Commit` that has waited in its socket, and by every clock that it has, no time has passed.
It learns otherwise from the next `Commit`, or when its clock is set.

**No fix is possible in the host.** It could ask the leader again before each act, but the machine can be suspended just after that answer. The host then sees exactly what it sees in a run with no fault, in which it must act.
A gateway or a device with a right clock of its own is safe, since `fresh_until` and `valid_until` have passed.

**Test.** `tests/findings/test_n340_to_n344_a_suspended_machine.py`: `if_the_wall_clock_stood_still_too`, which is expected to fail.
