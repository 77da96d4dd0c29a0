# N12: a home with no meter and only an idle charger counts as cover

Status: partly fixed

**How it showed.** Such a home bids exactly 0 kW whenever its car is away. Anyone can guess that, and yet it counts towards `min_share`.

**Cause.** The zero is a true reading, so the rule for a silent home does not apply.

**Fix.** `hushgrid home` refuses a file whose only devices are chargers, and says to add a meter. That does not depend on the car, so it tells nobody when the car is at home.

**Test.** `tests/services/test_home.py`: `only_chargers`.

**Cost.** Such a home takes no part until it has a meter.

**Open.** With no meter, solar at night or a heat pump in summer bids the same zero (`tests/devices/test_household.py`: `an_inverter_at_night`, expected to fail). Refusing those would shut out every home that joins with just an inverter.
If they sat out while their bid is zero, a quarter of the homes could make every night stale, and one that also has a car would show when that is at home.
A cure needs the directory to say which homes have meters, so that the auditor can count only those.
