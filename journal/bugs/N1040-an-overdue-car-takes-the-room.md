# N1040: a car whose departure had passed starved one that could be ready

Status: fixed

**Found by.** An independent test of the fixes to homes, on real processes.

**How it showed.** The other got nothing for its whole stay.

**Cause.** The fix of [N944](N944-the-first-car-to-leave-is-late.md) put a passed departure first.

**Fix.** It comes last.

**Test.** `test_one_whose_departure_has_passed_comes_after_one_that_can_be_ready`, in `tests/devices/test_shared_room.py`.
