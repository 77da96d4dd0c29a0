# N946: a car that draws 1 A under its limit was capped at a cut

Status: fixed

**Found by.** An independent test of homes, on real processes.

**How it showed.** It stayed at 1.4 kW for nine intervals after the room was back.

**Cause.** At 7 A that miss is over 10%, which was taken for a ceiling.

**Fix.** A miss of about 1 A is learnt as a share, as one of 10% is.

**Test.** `test_a_car_that_draws_an_amp_less_than_it_is_told_is_not_capped_at_a_cut`, in `tests/devices/test_obedient_devices.py`.
