# V1: a battery with modes that gave nothing was counted on

Status: fixed

**Found by.** An independent test of a home over MQTT, on real processes.

**How it showed.** The house stayed at 10.36 kW on a fuse of 8.05, and the battery was cleared at -5 kW with no report.

**Cause.** Any power from full discharge to zero counted as following `normal`.

**Fix.** Such a battery must give, or store, as much as its setpoint, as far as the house calls for that. If no mode reaches its setpoint, the others make the room. See [only measured power counts](../design/only-measured-power.md).

**Test.** `test_a_battery_with_modes_is_counted_on_only_for_what_it_gives` in `tests/devices/test_measured_limits.py`.
