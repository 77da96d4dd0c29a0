# N12: a home with no meter and only an idle charger counts as cover

Status: open

**How it showed.** Such a home bids exactly 0 kW whenever its car is away. Anyone can guess that, and yet it counts towards `min_share`.

**Cause.** The zero is a true reading, so the rule for a silent home does not apply.

**Not chosen.** Sitting out while the bid is zero would tell the operator, in every interval, whether the car is at home. Refusing a home without a meter would shut out homes that work today,
such as the one in the walk-through.

**Test.** `tests/devices/test_household.py`: `only_device_is_an_idle_charger`, expected to fail.
