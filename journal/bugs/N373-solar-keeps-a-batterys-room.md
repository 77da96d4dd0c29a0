# N373: after a restart, an inverter kept a battery's share of the envelope

Status: fixed

**How it showed.** An independent tester found it on real processes. After a restart, an inverter was taken up before a battery that gave 3 kW. When the sun came out they gave 7 kW through an envelope of 4, marked fresh.

**Cause.** Solar may grow into the room that the other devices leave. That room shrank when the battery was taken up. But the inverter's command was the same, so it was not sent again.

**Fix.** The SunSpec link also sends when that room changes. That covers the fuse too.

**Test.** `tests/devices/test_sunspec.py`: `gives_up_the_room`, which failed before.

**Cost.** One more write to the device when the room changes.

An independent attack ran the first case again, and the two gave 4 kW. Its tests fail without the fix.
