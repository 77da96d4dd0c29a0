# N75: a restart forgot an SG-Ready pump's limits

Status: fixed

**How it showed.** With `off_state = 1`, an agent that restarted every hour kept the pump blocked all day, where two hours in eight is the most.
And a pump that was running when the agent restarted was stopped, and started again as soon as it had a command, without its `least_run_min`.

**Cause.** The times of the last block and the last switch were only in memory.

**Fix.** The agent's own start counts as a block. That needs no file, and no clock that is right after a boot. Whether the pump was on or resting is kept in `devices.json`; if so, it rests after the restart.

**Test.** `tests/devices/test_notes.py`, which failed before. It drives the relays' rules and the file, not a real process.

**Cost.** No block in the first eight hours: off is normal operation meanwhile. A pump that was on misses its setpoint for `least_run_min`, and follows its own thermostat.
If `devices.json` is lost, or the disk is full, that one rest is lost too.
