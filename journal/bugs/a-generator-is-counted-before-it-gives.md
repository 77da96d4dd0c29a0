# Generator: it made room under the fuse before it gave its setpoint

Status: fixed

**Found by.** The test of random houses, once they had generators.

**How it showed.** A house drew 40 to 52 A on a fuse of 35, for 35 s, in 1 of 180 simulated houses. Another passed its envelope for 32 s.

**Cause.** A generator that was on its way counted at its setpoint.

**Fix.** What it gives makes room only once that is measured. All 180 then kept their limits.

**Test.** Seeds 1078 and 1088 of `test_the_fuse_and_the_envelope_hold_wherever_the_devices_can_keep_them`, in `tests/devices/test_whole_houses.py`.
