# KN8: a meter with only a total let a phase be overloaded at a low voltage

Status: partly fixed

**Found by** a review of the project's docs, journal and tests.

**How it showed.** At 212 V a phase carried 43 A on a fuse of 40, without end.

**Cause.** A total was counted at the nominal voltage.

**Fix.** What is drawn counts as at 90% of the voltage, except a car, which is told a current. A first try kept 10% of the whole fuse, and took 2.5 A from a car that was alone. A car still gets its least current where that fits at the nominal voltage, which is where a flat margin had failed.

**Test.** `test_a_meter_with_only_a_total_keeps_the_fuse_at_a_low_voltage` in `tests/devices/test_measured_limits.py`.

**Cost.** A ninth of the load that is no car's. A car at its least current can still pass the fuse by up to a tenth, at a low voltage.
