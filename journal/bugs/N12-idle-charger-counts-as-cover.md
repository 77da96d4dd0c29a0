# N12: a home with no meter and only an idle charger counts as cover

Status: partly fixed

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

**Fix.** We then thought that no fix was left, and were wrong. A home now tells the auditor alone that it has no meter, in [its salt](../design/kinds-of-home.md).
It takes part, but does not count towards `min_homes`, and can't stand in for the share of homes with a meter. A refusal ends the interval, so sets can't be tried as in the third attempt.

**What is left.** It takes protocol 11, and a `min_homes` of 3,000. A gateway's homes always count.

**Test.** The first three tests of `tests/privacy/test_kinds_of_home.py`.
