# N131: after a restart, a home's devices could pass its envelope

Status: fixed

**How it showed.** An independent tester found it on real processes. An inverter was limited to its export envelope of 2 kW. The agent restarted, took up the setpoint, and took the limit away. The sun came out, and it gave 6 kW. It is [N57](N57-inverter-passes-its-envelope.md) again.

**Cause.** The household learnt its terms and its agent's number only at a gate. For the same reason, a car could resume at 7 kW while the battery that made room for it had yet to report.

**Fix.** Before a setpoint is taken up, the household is given that interval's terms and its saved outlook. The number comes from the setpoints. A device that is not taken up counts as fixed load. The tester's case then stayed at 2 kW.

**Test.** `tests/devices/test_restarts.py`: `keeps_its_envelope` and `keeps_the_envelope`, which failed before.

**Cost.** One more read of the journal at a restart. Such a car is cut, and marked stale, until the battery reports.

An independent attack ran the first case again, which held. By reading, it suspects one more: a late record that is acted on before any bid or resumed setpoint is cut before the agent's number is known, so without its envelope. That is [N260](N260-late-record-without-its-envelope.md).
