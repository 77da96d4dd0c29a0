# N562: a car that had left was scheduled in every other interval

Status: fixed

**How it showed.** An independent tester found it on real processes, through `ocpp-rpc`. An empty charger was scheduled 0 and 11 kW by turns, for as long as the car was away. The fix of [N420](N420-unplugged-at-a-limit-of-zero.md) caused it.

**Cause.** At a limit of zero that charger says `SuspendedEVSE`, with the note "EV side disconnected". That was taken for a car that may have come, even if it was known to have left.

**Fix.** A car that is known to have left stays away. Such a charger is then left its least current, so that the next car shows itself, and gets its true limit as soon as it does. The tester's charger was then scheduled nothing.

**Test.** `test_n562_*` in `tests/devices/test_cars_that_leave.py`, which failed before.

**Cost.** The next car draws its least current until the agent has heard of it. If the agent is cut off just then, that lasts until the profile ends.

**Attacked** by an independent tester, who saw its test fail without the fix. A link that was down as the car came broke it: [N601](N601-a-car-that-came-unheard.md).
