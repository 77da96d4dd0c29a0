# N130: a new connection or a restart ended an inverter's curtailment

Status: fixed

**How it showed.** An independent tester found it on real processes. At a price of -200, an inverter with 5 kW of sun was held at 0 kW. Its output followed a change half a second late.
After one dropped Modbus connection, or a restart of the agent, it had no limit and gave 5 kW until the next gate. The status said 0 kW, fresh.

**Cause.** A new connection hands the inverter back and reads it at once. It had yet to rise, so 0 kW was taken for all that it could give, and it was let go.

**Fix.** The setpoint is compared with what the panels were bid at, or with the latest reading if that is more. After a restart that bid comes from the journal.
While a limit binds, the panels are taken to have at least that much, or the next bid would be of 0 kW and would free them. The tester's case then stayed at 0 kW.

**Test.** `tests/devices/test_restarts.py`: `slow_to_rise` and `comes_from_the_journal`, which failed before.

**Cost.** If a cloud cuts the setpoint that is taken up after a restart, the inverter stays at that until the next gate.

An independent attack ran the first case again, which held. It then moved the restart to just before a gate, and found [N220](N220-restart-before-the-inverter-rises.md).
