# N950: a car that came between two gates was capped at the last one's taper

Status: fixed

**Found by.** An independent test of homes, on real processes.

**How it showed.** A car that was due got 0.46 kW for eight intervals.

**Cause.** An empty charger was looked for only at gates.

**Fix.** It goes by [the count of stays](N942-charge-now-outlasts-the-stay.md).

**Test.** `test_a_car_that_comes_between_two_gates_is_not_capped_at_the_last_ones_taper`, in `tests/devices/test_obedient_devices.py`.
