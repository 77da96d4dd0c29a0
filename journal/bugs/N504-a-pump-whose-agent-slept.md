# N504: a sleep of the agent's machine short-cycled an SG-Ready pump

Status: fixed by [limits and measured bids](../design/limits-and-measured-bids.md), but for a limit that the manual states. The rest is what came before.

**How it showed.** An independent tester saw it by reading the fix of [N376](N376-relays-open-without-a-broker.md). A developer then showed it with fake clocks.
The machine sleeps for 35 s, and the relays open by themselves. On waking, the agent closes them again at once.

**Cause.** The 30 s were counted on the monotonic clock, which stands still in a sleep.

**Fix.** The relays go by the boot clock, as the home's other times do.

**What is left.** A suspended virtual machine's boot clock may stand still too. Only its wall clock then jumps, just as when it is set forward.
The agent must decide at once, and the two cases need opposite things. After a suspension the pump is off, and must rest. After a clock is set it is running, and to stop it cuts its run short.
The relays report nothing, so no choice is right in both. Clocks are set far more often, so the pump runs on.

**Test.** `tests/devices/test_sg_ready.py`. Its first case failed before, and the second is expected to fail. No real machine was put to sleep.

**Cost.** None seen.

**An independent attack** read the fix, and saw its test fail without it. It found nothing, and ran no real device.

Since changed: see [limits and measured bids](../design/limits-and-measured-bids.md).
