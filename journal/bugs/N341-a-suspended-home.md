# N341: after a suspension, old setpoints stayed fresh, and bids were late or from old readings

Status: fixed

**How it showed.** A developer found it while working on [N340](N340-a-suspended-machine.md), with a real `hushgrid home` and a period of 12 s.
With no leader, it called a setpoint fresh for 10 s after waking, three intervals late. With one, it bid and steered a battery whose last reading was 33 s old, although 20 s was the limit.
In the simulator, a host read its bids 7 s after the gate, and they were used.

**Cause.** The household counts by `CLOCK_BOOTTIME`, which goes on while a computer sleeps, but not while a virtual machine is suspended. A host closed its gates by a clock that had stood still.

**Fix.**
- When the host's time leaps ahead, the household's clock moves as far. So its bids, setpoints and readings all age.
- If no leader explains a jump within 2 s, the wall clock may end setpoints. The host holds for one more interval at most, so a wrong clock expires nothing.
- Bids that are read before a jump is explained stay off the disk, and are forgotten if the host has slept. The last moment to read them is by both clocks.

**Test.** `tests/services/host/test_suspension.py`: `bids_that_were_read`, `just_after_the_gate`, `no_leader_to_ask`, `a_homes_setpoints_and_readings_age`. The real cases were run again.

**Cost.** If a clock is set forward while no leader is in reach, setpoints turn stale early. A home's devices may then run on their defaults until they report again and a setpoint comes.
The same goes for a home that started with its clock behind, once that is set.

An independent review read it for a clock that keeps a setpoint fresh, or freezes bids early, and found none. The tests fail without the fix.
