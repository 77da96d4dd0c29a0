# N263: a charger that was slow to stop was held at zero for a day

Status: partly fixed

**How it showed.** An independent tester found it on real processes. A charger had a right clock, had just booted, and told no time. Its car took 5 s to stop. Its agent then died for good, and its last profile held it at 0 A for a day.
One that stopped in 1 s was let go on time.

**Cause.** The fix of [W17](W17-slow-charger-clock.md) took 3 s of charging at a limit of zero for a fast clock.

**Fix.** It waits 10 s. The tester's case was then let go on time.

**Test.** `slow_to_stop`, in `tests/devices/test_charger_quirks.py`, which failed before.

**What is left.** One that takes longer is still taken for a fast clock, and that test is expected to fail at 15 s. No wait suits both: a fast clock that is never put off charges for the whole interval.

**Not chosen.** Sending the ordinary profile again once it has stopped, to tell the two apart. A fast clock would then charge again, which `held_once_it_says_that_it_charges` forbids. It was not run.

**Cost.** A fast clock of that kind charges for 10 s at a limit of zero, where it was 3 s.

An independent review read the fix, and found nothing new. Its test fails without it.
