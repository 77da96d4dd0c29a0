# N12: a home with no meter and only an idle charger counts as cover

Status: open

**How it showed.** Such a home bids exactly 0 kW whenever its car is away. Anyone can guess that, and yet it counts towards `min_share`.

**Cause.** The zero is a true reading, so the rule for a silent home does not apply.

**Failed attempt.** `hushgrid home` refused a file whose only devices were chargers. That shut out for good a home that worked, which is worse than the bug. And solar at night, or a heat pump in summer, bids the same zero.
It was undone.

**Not chosen.** Sitting out while the bid is zero would tell the operator, in every interval, whether the car is at home. And a quarter of the homes, with only solar, would make every night stale.

**Left to try.** The directory could say which homes have meters, so that the auditor counts only those towards `min_share`.

**Test.** `tests/devices/test_household.py`: `only_device_is_an_idle_charger`, expected to fail.
