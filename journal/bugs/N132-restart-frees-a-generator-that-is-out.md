# N132: a restart handed back a generator that was out, if it was paused or silent

Status: fixed

**How it showed.** An independent tester found it on real processes. After the agent restarted, it published no setpoint until the next gate, so a plant that the operator had taken out could start.

**Cause.** After a restart, commands were given only when some device took up its saved setpoint. A paused or silent one has none.

**Fix.** Commands are given as soon as the saved setpoints are read. The tester's case then stayed at zero.

**Test.** `tests/devices/test_restarts.py`: `keeps_its_zero`, which failed before.

**Cost.** None seen.

An independent attack ran the first case again, which held. It then restarted the agent between a gate and its deadline, and found [N221](N221-restart-after-a-gate-frees-a-generator.md).
