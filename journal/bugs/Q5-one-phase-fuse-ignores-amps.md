# Q5: a fuse on one phase ignored the meter's current

Status: partly fixed

**Found by.** An independent test of chargers and inverters, on real processes.

**How it showed.** At 212 V the meter showed 45.6 A on a fuse of 40, without end.

**Cause.** The limit by the phase was made only for several phases.

**Fix.** It is made for one too.

**Test.** `test_a_fuse_on_one_phase_is_kept_in_amps` in `tests/devices/test_measured_limits.py`.

**Elsewhere.** With `l1_kw` in place of currents, and 212 V where the file says 230, a phase carried 43 A on a fuse of 40. Such phases are now kept to 90% of the fuse,
which is what it carries at the lowest allowed voltage. At 230 V that costs 2.5 of 25 A. The test is `test_powers_by_the_phase_keep_the_fuse_at_a_low_voltage`.

| also tried, in simulated houses | result |
|---|---|
| The margin also decides what is an overload | A car on one or two phases of three was cut to nothing before its share was learnt, for all of 18 intervals |
| A margin only on what is not a car, since that is told a current | It costs 0.6 A, not 2.5. But a sag to 212 V left 42.2 A on 40 for 36 s, until the car had reported |
| That margin for a meter that gives only a total | A car was stopped where its least current fitted, in two cases of Q1's test, and one-phase exports lost 10%. That is the commonest file |

So a total alone is still counted at `volts`, and no power shows a power factor. `test_a_meter_with_only_a_total_keeps_the_fuse_at_a_low_voltage` is expected to fail.
