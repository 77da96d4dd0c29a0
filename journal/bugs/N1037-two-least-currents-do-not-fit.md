# N1037: of two cars whose least currents did not both fit, one was late

Status: fixed

**Found by.** An independent test of the fixes to homes, on real processes.

**How it showed.** It left 48% short, while 3.3 kW went unused.

**Cause.** Each planned on its share of the room, as if both ran at once.

**Fix.** Such a car takes all the room whenever it must charge, so they take turns.

**Test.** `test_two_cars_whose_least_currents_do_not_both_fit_take_turns`, in `tests/devices/test_shared_room.py`.
