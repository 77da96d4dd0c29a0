# N50: "Charge now" passed the envelope and the main fuse

Status: fixed

**How it showed.** With an envelope of 2.5 kW, a three-phase car bid 4.14 kW at any price. Behind a fuse of 11 kW, two cars bid 13.2 kW, and one car bid 6.6 kW on top of 8 kW of other load.
Whatever a home bids at any price passes both limits, so those were its setpoints.
A battery that was named `base` also escaped both, since the host knows metered load by that name.

**Cause.** Each car took the whole envelope, or 60% of the fuse, as if it were alone. That was then rounded up to its least current.

**Fix.** The home first takes every device's bid without "Charge now". Each car in turn may then add what those duties leave. Below its least current, it charges for part of the interval.
Only metered load may be called `base`.

**Test.** `tests/devices/test_choices.py`: `takes_only_the_room_that_is_left`, `only_metered_load`.

**Cost.** Each car's bid is worked out twice, pressed or not, so that the home's timing does not show it. A home file with another kind of device called `base` is refused.

An independent review, by reading, tried two cars, a restart and a paused home, and found nothing. A car below its least current keeps the limits on average over the interval, and not at each moment.
