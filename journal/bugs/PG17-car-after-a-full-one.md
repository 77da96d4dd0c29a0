# PG17: a car that followed a full one charged flat out

Status: fixed

**Found by** an independent test of the pages, in a browser on a real deployment.

**How it showed.** Its card said that it followed its own settings.

**Cause.** The full car's problem let the charger go until the next gate.

**Fix.** Once that car has left, the charger is held at zero, as it was bid.

**Test.** `test_a_car_that_follows_a_full_one_waits_for_the_next_price` in `tests/pages/test_home_reasons.py`.

**Cost.** Nothing that was measured.
