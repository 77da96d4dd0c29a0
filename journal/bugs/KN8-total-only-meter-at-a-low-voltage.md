# KN8: a meter with only a total let a phase be overloaded at a low voltage

Status: partly fixed

**Found by** a review of the project's docs, journal and tests.

**How it showed.** At 212 V a phase carried 43 A on a fuse of 40, without end.

**Cause.** A total was counted at the nominal voltage.

**Fix.** Imports keep 10% of the fuse, as phases in kW do. A car still gets its least current where that fits at the nominal voltage, which is where a flat margin had failed.

**Test.** `test_a_meter_with_only_a_total_keeps_the_fuse_at_a_low_voltage` in `tests/devices/test_measured_limits.py`.

**Cost.** 2.5 of 25 A for such homes. A car at its least current can still pass the fuse by up to a tenth, at a low voltage.
