# N1036: an inverter that was lost with its meter still made room

Status: fixed

**Found by.** An independent test of the fixes to homes, on real processes.

**How it showed.** The house stayed at 10.4 kW on a fuse of 5.75.

**Cause.** The fix of [N949](N949-a-silent-inverter-makes-room.md) trusted any meter that includes the device.

**Fix.** A meter that is lost covers nothing.

**Test.** `test_panels_that_are_lost_with_their_meter_make_no_room`, in `tests/devices/test_shared_room.py`.
