# N151: lawful OCPP meter values held a car at 0 A, far short of its energy

Status: fixed as far as any design can: see [the design](../design/chargers.md#energy). The rest is what came before.

**How it showed.** An independent tester found it, on real processes. A charger that also gave its inlet's register left its car with 64% of `energy_kwh`. One that gave the inlet, or each phase,
in a `meterValue` of its own left it with 4%. No problem was shown. A step from a session's register to that of the charger's whole life did the same.

**Cause.** Every register was taken for the same one, and any rise for energy that the car had had.

**Fix.** The inlet is ignored. Each other location and phase is counted from its own first reading. Values with one timestamp are one reading.
A step of over `energy_kwh` is not counted, unless the charger had the time to give it.

**Test.** `tests/devices/test_meter_values.py`.

**Failed attempt.** Counting no step of over 1 kWh beyond what there was time for. That closed the first case. But readings that come all at once, as from a charger's queue, were then lost,
and a car that had had its energy went on hurrying. Five older tests failed.

**Cost.** A charger that calls its only meter the inlet is silent while it charges, and so runs on its own default. One that goes back and forth between two registers
is reported as nonsense at some gates. Either car gets more, never less.

An independent attack ran the first case again, and each car got 101%. It then added a meter at `Body`, and found [N222](N222-a-stations-own-meter.md).

**Second fix.** A charger whose life's total was under `energy_kwh` still left its car short by that total. Now, while a register is under `energy_kwh`, a step counts only if there was time to give it, give or take 1 kWh.
That time is by our clock or by the charger's timestamps, whichever shows more, so readings from a queue count. It runs from when the register last moved during a charge.
A register that is past `energy_kwh` is treated as before: if it is the session's, the car has had its energy. The cases of 10 and 2 kWh in `a_step_from_the_sessions_register` failed before.
The cost: on a register that low, a car gets more if the steps are coarser than 1 kWh and come too soon, or if queued readings have no true timestamps.

**What is left, and why no fix is possible.** A change of register that is no larger than the charger could have given is counted. A charger that really gave that much sends the very same messages.
Not counting those would count no charge at all. `across_a_long_silence` is expected to fail.

An independent review read the second fix for queues, pauses and coarse registers, and found no way to leave a car short but that one. Its tests fail without the fix.
