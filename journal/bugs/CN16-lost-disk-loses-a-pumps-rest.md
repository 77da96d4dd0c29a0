# CN16: a lost disk loses an SG-Ready pump's rest

Status: open

**Found by** reading the code, in an independent test of the clients and connectors.

**How it showed.** In a unit test, a pump that was on is switched on again a minute after a restart on an empty disk.

**Cause.** Only the disk says that it was on.

**Fix.** None was built. Resting at every start with no note would also hold back a new home's pump, and would not help with an old disk.

**Test.** `test_a_pump_that_was_on_rests_after_a_restart_on_an_empty_disk` in `tests/devices/test_sg_ready.py` is expected to fail.

**Cost.** Nothing that was measured.
