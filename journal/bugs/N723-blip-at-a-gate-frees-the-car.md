# N723: a charger that reconnected near a gate was let go

Status: fixed

**Found by.** An independent test of clients and connectors, on real processes.

**How it showed.** It charged flat out at 4,980 per MWh, while counted at zero.

**Cause.** Any fault at a gate let a device go for the interval.

**Fix.** A lost link, over OCPP or SunSpec, counts only after `silent_after_s`, as over MQTT. A charger that has reconnected is spoken to after 3 s.

**Test.** `test_a_charger_that_is_out_of_reach_just_at_a_gate_is_not_let_go` in `tests/devices/test_measured_limits.py`.
