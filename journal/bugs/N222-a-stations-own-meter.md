# N222: a charging station's own meter was counted as the car's energy

Status: fixed as far as any design can: see [the design](../design/chargers.md#energy). The rest is what came before.

**How it showed.** An independent tester found it on real processes. A charger sent its outlet's register, and in another message one at `Body` that counted other load too. Its car got 64% of `energy_kwh`, and no problem was shown.

**Cause.** Since [N151](N151-meter-values.md) each location was counted apart, but the one that had counted most was believed.

**Fix.** Another location counts only if the outlet has given no register. The tester's case then got 101%.

**Test.** `tests/devices/test_meter_values.py`: `the whole station's apart`, which failed before.

**Cost.** A charger that stops giving its outlet's register, and goes on with another, gives its car more than `energy_kwh`.

An independent review read that fix, and found only that cost. The test fails without the fix.

**Second fix.** A charger whose only register was at `Body`, and counted other load too, still left its car short. Now such a register counts towards `energy_kwh` only if it goes on from the transaction's `meterStart`,
which OCPP defines as the connector's own. It still serves for the power. `whole_stations_register_is_the_only_one` failed before.

**What is left.** The second fix has a cost. If a charger's only register is at `Body`, and the agent did not see the transaction start or `meterStart` was 0, its car gets more than `energy_kwh`: it hurries before its departure until it is full.
That case passed before the second fix. `though_nothing_says_where_it_began` keeps it, and is expected to fail.

**Failed attempt.** We let such a register count when there is no `meterStart`, or it is 0. That test passed, but `whole_stations_register_is_the_only_one` failed for both: the car was left short again, which is worse.
The two tests differ only in the size of their readings.

**No fix is left to try.** A charger that gives other load as its connector's own sends the same messages as one whose car took it.

An independent review read the second fix for restarts and phases, and found only its cost. Its tests fail without the fix.
