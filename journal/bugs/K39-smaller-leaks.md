# K39: a copy's size hinted at a home's devices, and other small leaks

Status: partly fixed

**Found by.** A reading of the threat model.

**How it showed.** The copy of its setpoints that a home leaves with its cell doubled in size beyond eight devices.

**Cause.** The least padding was 512 bytes.

**Fix.** It is 1,024, which holds about twenty. That costs each home 0.15 MB a day.

**What is left.** None of these was tried.

- Old copies open with a key that is stolen later. A ratchet needs state on the host's disk, and the copy is there for a host that has lost its disk.
- The time of a proof hints at a home's devices.
- The blur does not hide a member of hundreds of kW.

**Test.** `test_its_size_does_not_tell_that_a_home_has_many_devices` in `tests/services/host/test_setpoints_copy.py`.
