# K39: a copy's size hinted at a home's devices, and other small leaks

Status: partly fixed

**Found by.** A reading of the threat model.

**How it showed.** The copy of its setpoints that a home leaves with its cell doubled in size beyond eight devices.

**Cause.** The least padding was 512 bytes.

**Fix.** It is 1,024, which holds about twenty. That costs each home 0.15 MB a day.

Old copies also opened with a key that was stolen later. `join` now puts a secret beside the key, which is hashed forward each day. A thief gets yesterday's and today's copies, about what the journal has anyway.
Any backup of the folder hashes forward to today's secret, so a home that has lost its `data_dir` still opens its copy.

**What is left.** Nothing was built for these.

- A host that joined before, or that the board enrolled, has no such secret. One made later would be missing from the backup of its key, when the copy is needed. A stolen backup opens all copies since it was made.
- The time of a proof hints at a home's devices, by microseconds. The host already sends only after whole steps of 20 ms.
- The blur does not hide a member of hundreds of kW.

**Test.** `test_its_size_does_not_tell_that_a_home_has_many_devices` in `tests/services/host/test_setpoints_copy.py`, and `tests/privacy/test_stolen_home.py`. Those in `tests/privacy/test_small_leaks.py` are expected to fail.
