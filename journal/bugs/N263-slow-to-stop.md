# N263: a charger that was slow to stop was held at zero for a day

Status: fixed, by [steering only a charger that has told its time](../design/chargers.md#the-clock). The rest is what came before.

**How it showed.** An independent tester found it on real processes. A charger had a right clock, had just booted, and told no time. Its car took 5 s to stop. Its agent then died for good, and its last profile held it at 0 A for a day.
One that stopped in 1 s was let go on time.

**Cause.** The fix of [W17](W17-slow-charger-clock.md) took 3 s of charging at a limit of zero for a fast clock.

**Fix.** It waits 10 s. The tester's case was then let go on time.

**Test.** `slow_to_stop`, in `tests/devices/test_charger_quirks.py`, which failed before.

**Cost.** A fast clock of that kind charges for 10 s at a limit of zero, where it was 3 s.

An independent review read the fix, and found nothing new. Its test fails without it.

**Second fix.** One that took over 10 s was still held for a day. Now a charger that was already charging when it got its profile is sent the ordinary one again once it has stopped.
A right clock stays stopped. A fast one starts again, which no slow car does, and is then put off for good. `gets_the_ordinary_profile_again` failed before. The tester's case, with 13 s to stop, was let go on time. The cost: such a fast clock charges for 10 s twice.

**What is left, and why no fix is possible.** From 10 s until it stops, a slow charger still has the long profile, and keeps it if the agent dies for good just then. The test at 15 s is expected to fail.
Until it stops, it has sent just what a fast clock would. So both have the same profile, and one that holds a fast clock now holds a right one that much later ([W17](W17-slow-charger-clock.md)).
The same goes for one that begins to charge just as its profile comes, and is then that slow to stop.

An independent review read the second fix for a fast clock that stops and starts, and found nothing new. With a slow clock on real processes it found [N421](N421-a-clock-over-a-day-slow.md). Its tests fail without the fix.
