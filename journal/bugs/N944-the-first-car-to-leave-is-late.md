# N944: of two cars, the one that left first was late

Status: fixed

**Found by.** An independent test of homes, on real processes.

**How it showed.** It left 70% short with no warning, though both could have been ready.

**Cause.** Duties were granted in the file's order, and the warning went by departures.

**Fix.** Cars are in the order of their departures at the latest gate, for duties and for cuts.

**Test.** `test_the_car_that_leaves_first_has_the_room_first`, in `tests/devices/test_shared_room.py`.
