# N505: a host whose clock seemed wrong for a moment got no records for half a period

Status: fixed

**How it showed.** A developer found it in the simulator, in 300 seeds with far more jumps of clocks than usual, while attacking the fix of [N503](N503-a-server-that-slept-too.md).
Seed 8540156 left a healthy host out of a fresh interval. It failed before that fix too.

**Cause.** The leader woke from a pause of 70 s, and took a message that had waited as its first reading of a concentrator's clock. So for 0.3 s that cell's time was 65 s ahead, and every host's clock seemed wrong.
A host with a wrong clock is sent its records only every half period. That wait ended early if the host's clock was set, but not if the cell's time was put right. So a host that lacked records missed the next gate.

**Fix.** The wait ends as soon as the host's clock no longer seems wrong, for either reason.

**Test.** `tests/protocol/clocks/test_jumps.py`, which failed before. The seed passes too.

**Cost.** None seen.

**An independent attack** read the fix, saw its tests fail without it, and played [new seeds](../design/simulator.md#new-seeds-at-1ac335e). It found nothing.
