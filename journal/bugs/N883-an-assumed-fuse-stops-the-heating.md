# N883: an assumed fuse stopped the car and the heating

Status: fixed

**Found by.** An independent test of [the safe default](../design/a-safe-default-for-homes.md), on real processes. Release 0.3.0 does not have it.

**How it showed.** With `main_fuse_kw = 14.5`, which was 1 × 63 A, and a house of 5 kW, a due car and a cold room got nothing.

**Cause.** The sum was taken for 3 × 21 A, with the whole house on one phase.

**Fix.** The usual large fuses of one phase are taken as such. On three, the guess binds only beside a car on fewer phases, and never cuts the heating's duty.

**Test.** `test_a_fuse_in_kilowatts_leaves_the_heating_the_whole_sum` in `tests/devices/test_measured_limits.py`.
