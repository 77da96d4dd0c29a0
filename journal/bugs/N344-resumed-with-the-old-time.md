# N344: a machine that resumes with its wall clock behind takes an old record as fresh

Status: fixed by [new rules for what devices are told](../design/what-devices-are-told.md), but for what no host can tell. The rest is what came before.

**How it showed.** A developer found it in the simulator, while attacking the fix of [N340](N340-a-suspended-machine.md).

**Cause.** Some hypervisors leave all of a guest's clocks where they stopped, until NTP sets them. The host then reads a `Commit` that has waited in its socket, and by every clock that it has, no time has passed.
It learns otherwise from the next `Commit`, or when its clock is set.

**No fix is possible in the host.** It could ask the leader again before each act, but the machine can be suspended just after that answer. The host then sees exactly what it sees in a run with no fault, in which it must act.
A gateway or a device with a right clock of its own is safe, since `fresh_until` and `valid_until` have passed.

**If it is a server that resumes so,** a host that slept with it was told the old time. For one server that is mended: [N503](N503-a-server-that-slept-too.md).
If the leader and the auditor both resume so, no fix is possible. Every node then sees what it sees when the hosts' clocks are wrongly set forward, and in that case the two must outvote them.
One replica of the auditor is enough for that ([N643](N643-a-replica-that-is-behind.md)), and so is a host whose own clock is as far behind as the leader's ([N641](N641-a-slow-clock-hid-a-suspension.md)).

**A leader that sleeps between the countersignature and the append** was tried in the simulator, just after the countersignature and as it asked for grants, for 7, 13 and 35 s. No device took an old record as fresh.
With its wall clock set, it wrote a stale record once the deadline had passed. With that clock behind, it wrote the fresh one late, and devices held, as when an append is slow on its way.

**Test.** `tests/services/host/test_suspension.py`: `if_the_wall_clock_stood_still_too`, which is expected to fail. So is `both_behind`, in `test_n503_a_server_that_slept_too.py`, and one case each of N641's and N643's tests.
