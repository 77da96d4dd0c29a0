# RP5: an engine's registers were rewritten each second

Status: fixed

**Found by** an independent test of other projects' bug reports against this one, on real processes.

**How it showed.** The setpoint got 31 writes that changed nothing in 32 s. Some controllers keep it in EEPROM.

**Cause.** The adapter never compared with what the register held.

**Fix.** It writes on a change, after a lost link, and when the register no longer reads as it did after the last write. One that can't be read is renewed each interval.

**Test.** `test_only_the_heartbeat_is_written_again_while_nothing_changes` in `tests/devices/test_plant_registers.py`.

**Cost.** Two reads a second take the place of two writes.
