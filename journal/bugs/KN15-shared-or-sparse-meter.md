# KN15: a car gets more or less than `energy_kwh` with a shared or sparse meter

Status: open

**Found by** a review of the project's docs, journal and tests.

**How it showed.** Four expected failures show it.

**Cause.** A station's shared meter sends the same messages as a car's own, and a change of register looks like a charge.

**Fix.** None was built. The proposal was a setting that says whose meter it is, which mends nothing by default. The charger's power can't bear the register out, since it may come from the same meter.

**Test.** The expected failures in `tests/devices/test_meter_values.py`.

**Cost.** Nothing that was measured.
