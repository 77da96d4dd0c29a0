# N943: a car planned on the room that the heating must take

Status: fixed

**Found by.** An independent test of homes, on real processes.

**How it showed.** It waited for half of its stay, and left 41% short.

**Cause.** The warning of a late car took off the duties that come before a car, and its plan did not.

**Fix.** Both use `Rooms.for_cars`. For a duty that begins later, see [N1202](N1202-heating-takes-a-cars-room-late.md).

**Test.** `test_a_car_plans_on_the_room_that_the_heating_leaves`, in `tests/devices/test_shared_room.py`.
