# N987: a battery with modes went on giving past the fuse of its phase

Status: fixed

**Found by.** The test of random houses, on new seeds.

**How it showed.** A phase exported 29 A on a fuse of 25, for 113 s.

**Cause.** To stop giving was counted as drawing more, though a device on one phase had made no room. So `hold` seemed to fit worse than `normal`.

**Fix.** Its room is worked out without its own setpoint.

**Test.** Seed 1094 of `test_the_fuse_and_the_envelope_hold_wherever_the_devices_can_keep_them`, in `tests/devices/test_whole_houses.py`.
