# N791: a gate just after a cut misread the house, and lifted the cut

Status: fixed

**Found by.** An independent test of the fuse's guard, on real processes.

**How it showed.** With a meter every 15 s, a house of 4.2 kW was bid at -0.54 kW, and then drew 11.6 kW on a fuse of 9.2 for 11 s.

**Cause.** The car was doubted with no new reading of the meter, and a doubted device's commands were left out of its span. So its old power was taken off the meter's new reading.

**Fix.** A span always covers the commands. For the fuse, a device behind a meter is doubted only on a reading that was taken after it had time to obey. The cost is that with a slow meter, the others make room for a lost device only at that reading.

**Test.** `test_a_gate_keeps_a_cut_that_only_a_slow_meter_has_shown` in `tests/devices/test_obedient_devices.py`.
