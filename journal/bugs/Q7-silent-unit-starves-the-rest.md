# Q7: one silent Modbus unit starved the others at its address

Status: fixed

**Found by.** An independent test of chargers and inverters, on real processes.

**How it showed.** The house drew 12.5 kW on a fuse of 9.2 for 257 s.

**Cause.** It held the one connection through each timeout, and was asked again after a second.

**Fix.** A unit that is silent beside others is tried briefly, and rests for 15 s. One try in 20 has the whole 10 s, in case it is only slow.

**Test.** `test_a_silent_unit_does_not_starve_the_others_at_its_address` in `tests/devices/test_shared_inverters.py`.
