# N542: a jump of a host's clock just as a record arrives costs it that setpoint

Status: fixed

**How it showed.** A developer found it in the simulator, with `hushgrid simulate --seed 9430159`. A host's wall clock jumped after it had saved a fresh record, and before it acted. Its homes held, marked stale, though they were in the record.
The campaign has no excuse for that, and has been left so.

**Cause.** It was the recorded cost of [N340](N340-a-suspended-machine.md)'s fix. At that moment a jump looks just like a suspension, after which the record would be old.

**Fix.** A saved record that is too old by the wall clock alone is not acted on yet. The host asks for the time, as after any jump, and judges the record's age again by the answer.
With no answer in 2 s, or if a hold or a later record comes first, it is too late, as before. A crash in that wait is like any between the save and the act.

**Test.** `tests/services/host/test_clock_jumps.py`, whose first test was expected to fail. Others have a real suspension, no leader and a crash. Seeds 9430159, 9100048 and 9110102 (with cells) now pass.
N340's test of a sleep in the save let no time pass, so it asked for this very bug. It was [replaced](../tests-replaced/tests-replaced.md#changed-for-n445-and-n542).
On real processes, a host's clock was set an hour forward as each of ten records appeared in its journal. Seven were stale before, and none now. Suspended at that moment four times, it marked all four stale.

**Tried first.** To decide on the wait just after the save. That passed in the simulator, where a job takes no time. On real processes seven of ten were still stale, since the jump came while the setpoints were worked out.
So both later checks of the age can wait.

**Cost.** After a real suspension in the save, the devices are marked stale up to 2.5 s later, much as after any other suspension.
If the equipment has refused the setpoints for over 2 s, a jump just before it takes them still marks them stale.

**Read** by an independent tester, who saw its tests fail without the fix, and found no way to break it. No new attack was run.
