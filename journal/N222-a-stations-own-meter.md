# N222: a charging station's own meter was counted as the car's energy

Status: partly fixed

**How it showed.** An independent tester found it on real processes. A charger sent its outlet's register, and in another message one at `Body` that counted other load too. Its car got 64% of `energy_kwh`, and no problem was shown.

**Cause.** Since [N151](N151-meter-values.md) each location was counted apart, but the one that had counted most was believed.

**Fix.** Another location counts only if the outlet has given no register. The tester's case then got 101%.

**Test.** `tests/devices/test_meter_values.py`: `the whole station's apart`, which failed before.

**Cost.** A charger that stops giving its outlet's register, and goes on with another, gives its car more than `energy_kwh`.

**What is left.** One whose only register counts other load too still leaves its car short. A test that is expected to fail shows it.

An independent review read it, and found only that cost. The test fails without the fix.
