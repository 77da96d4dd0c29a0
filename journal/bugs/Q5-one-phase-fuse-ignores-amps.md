# Q5: a fuse on one phase ignored the meter's current

Status: fixed

**Found by.** An independent test of chargers and inverters, on real processes.

**How it showed.** At 212 V the meter showed 45.6 A on a fuse of 40, without end.

**Cause.** The limit by the phase was made only for several phases.

**Fix.** It is made for one too.

**Test.** `test_a_fuse_on_one_phase_is_kept_in_amps` in `tests/devices/test_measured_limits.py`.

**Elsewhere.** With `l1_kw` in place of currents, and 212 V where the file says 230, a phase carries 43 A on a fuse of 40. A power shows no voltage, so no fix is possible from those readings.
With `volts = 212` it holds. `test_powers_by_the_phase_keep_the_fuse_at_a_low_voltage` has both, and the first is expected to fail.
