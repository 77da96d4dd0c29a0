# RP4: a refused setpoint kept an engine from being stopped

Status: fixed

**Found by** an independent test of other projects' bug reports against this one, on real processes.

**How it showed.** A controller refused setpoints under 2,000 kW. The operator took the engine out, and it ran on at 5,000 kW.

**Cause.** The setpoint was written first, and its refusal skipped `run` and the heartbeat.

**Fix.** An order to stop is written first, and each write is tried whatever became of the others. A start waits for a reading and for its setpoint. A controller that refuses a setpoint below `min_kw` is given `min_kw`, or it would keep 5,000 kW through the ramp and at its next start. A refused 32-bit value is no longer tried word by word.

**Test.** `test_an_order_to_stop_gets_through_whatever_else_is_refused` in `tests/devices/test_plant_registers.py`.

**Cost.** Nothing that was measured.
