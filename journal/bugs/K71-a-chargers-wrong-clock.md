# K71: a charger's wrong clock defeats its setpoint

Status: open

**Found by.** A review of the project's own docs and journal.

**How it showed.** One that has told no time is not steered. A slow one ends its setpoint late if the agent dies.

**Cause.** A profile's times are by the charger's clock.

**Fix.** None was built. A relative profile counts from the transaction's start, which is unknown in just the case where no time was told. Shortening a profile for a slow clock would free the car past the fuse whenever a heartbeat sets that clock right.

**Test.** `test_a_setpoint_lapses_on_time_by_a_clock_that_is_slow` in `tests/devices/test_charger_quirks.py`, which is expected to fail.
