# N12: a home with no meter and only an idle charger counts as cover

Status: open

**How it showed.** Such a home bids exactly 0 kW whenever its car is away. Anyone can guess that, and yet it counts towards `min_share`.

**Cause.** The zero is a true reading, so the rule for a silent home does not apply.

**Failed attempt.** `hushgrid home` refused a file whose only devices were chargers. That shut out for good a home that worked, which is worse than the bug. And solar at night, or a heat pump in summer, bids the same zero.
It was undone.

**Second failed attempt.** Such a home sat out while its whole bid was zero. In the simulator, 12 of 40 homes had only a charger. In all six fresh records, `left_out` was exactly the homes whose cars were away,
for anyone to read. When all were away, the interval was stale with `too_few_homes`. That is worse than the bug. And a home can't be in the set and yet not count, unless the auditor is told which it is.

**Third failed attempt.** The auditor was given a list of the homes with meters, and counted only those towards `min_share`. It was run in the simulator, with 12 of 40 homes unmetered and a share of a half.
It refused a set of those 12 and 8 others, which passes today. But so does a `min_share` of 0.65, which asks for the same 14 metered homes and needs no list.
And the list shows whose bid is a guessable zero. In the directory the operator reads it. Kept at the auditor it leaks too: at the limit, a set less one unmetered home was opened, and the set less one metered home was refused.
That is the harm of the second attempt, so it was not kept.

**What it costs the others.** A home whose bid is known is as good as absent. So a default fleet of 3,000, in which half bid a known zero, hides like one of 1,500. `benchmarks.privacy.week --homes 2100 1500` gave
at most 0.2 points on consumption in a week, with a bound of 0.37. The default `min_homes` therefore has room for them, which one of 100 had not.

**Test.** `tests/devices/test_household.py`: `only_device_is_an_idle_charger`, expected to fail.

**No fix is left to try.** Such a home can be kept out, or be in the set and not count, or count like any other. The first two were tried, and each shows which homes they are.
With the third, only a higher `min_share` helps. The board can set that now: to `s + u(1 - s)`, for the cover of a share `s` when a share `u` of homes has no meter.
