# N12: a home with no meter and only an idle charger counts as cover

Status: open

**How it showed.** Such a home bids exactly 0 kW whenever its car is away. Anyone can guess that, and yet it counts towards `min_share`.

**Cause.** The zero is a true reading, so the rule for a silent home does not apply.

**Failed attempt.** `hushgrid home` refused a file whose only devices were chargers. That shut out for good a home that worked, which is worse than the bug. And solar at night, or a heat pump in summer, bids the same zero.
It was undone.

**Second failed attempt.** Such a home sat out while its whole bid was zero. In the simulator, 12 of 40 homes had only a charger. In all six fresh records, `left_out` was exactly the homes whose cars were away,
for anyone to read. When all were away, the interval was stale with `too_few_homes`. That is worse than the bug. And a home can't be in the set and yet not count, unless the auditor is told which it is.

**Left to try.** The directory could say which homes have meters, so that the auditor counts only those towards `min_share`. That is a new field of the directory, and of each enrolment.
Meanwhile the board gets at least that much cover by raising `min_share` by the share of homes with no meter.

**Test.** `tests/devices/test_household.py`: `only_device_is_an_idle_charger`, expected to fail.
