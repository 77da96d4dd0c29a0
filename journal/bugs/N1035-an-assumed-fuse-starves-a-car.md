# N1035: an assumed fuse gave a car nothing beside an ordinary house

Status: fixed

**Found by.** An independent test of the fixes to homes, on real processes.

**How it showed.** With `main_fuse_kw = 12` and a house of 2.8 kW, a car that was due got 0 kW.

**Cause.** A fix of [K13](K13-a-home-passes-its-fuse.md) had put the whole house on the car's phase.

**Fix.** That still holds for a car that can wait. One that is due gets at least what an even house would leave, so uneven load can then overload a phase.

**Test.** `test_an_assumed_fuse_leaves_a_car_that_is_due_what_an_even_house_would`, in `tests/devices/test_shared_room.py`.
