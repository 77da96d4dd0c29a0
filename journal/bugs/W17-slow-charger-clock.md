# W17: a charger whose clock was wrong ran flat out

Status: fixed, by [steering only a charger that has told its time](../design/chargers.md#the-clock). The rest is what came before.

**How it showed.** At a setpoint of 0 kW, a charger whose clock was 2 s slow drew 32 A for 45% of each 4 s interval. One that is fast did so at the interval's end.

**Cause.** A profile started at our present second, and replaced the last one. Outside a profile's times, by its own clock, a charger has no limit.

**Fix.** A profile starts a day ago. All its times are put off by as much as the charger's latest timestamp is ahead of our clock, and it is sent again when that changes.

**Test.** `tests/devices/test_charger_quirks.py`: `clock_is_wrong`, from 12 hours slow to an hour fast. The clock of `ocpp_peer/charger.js` now starts an hour back,
because its `meter` command moved it into the future, which now earns a new profile.

**Not chosen.** Bringing the end forward for a clock that seems slow. An old timestamp may only have waited in the charger's queue, and the profile would then be over before it came.

**Cost.** Profiles last a day longer on paper. As before, a slow charger ends its last profile late by its slowness. A fast clock that has been put right is believed a minute late.

**Before its first timestamp,** a clock that was over 20 s fast, and would not take our time, still ran flat out. Now the agent asks before its first profile, with `TriggerMessage` for
meter values and with `GetCompositeSchedule` (`limited_by_its_first_profile`). A charger that answers neither looks the same with a right clock and a fast one, and no profile both holds the one and lapses on the other.
So while it is in a transaction and has told no time, it is bid as fixed load and reported (`until_the_charger_has_told_its_time`). A timestamp with no zone counts if UTC or local time makes it right, or if both mean the same.
That costs two more calls at each connection, and 10 s if one of them goes unanswered. A charger with a wrong clock and no time zone may not be steered until it is set.

**Open.** A charger that has just booted, and says that it is suspended, is steered though it has told no time: it has had ours, and a boot as a rule ends its transaction. Not steering it lost chargers whose clocks were right.
If it kept both its transaction and a fast clock, it charges until its first timestamp, and is bid as fixed load from the next gate (`through_a_boot`, expected to fail).

At a limit of zero it gives itself away, by saying that it charges. After 10 s of that, its profile is put off by a day, which holds any clock that is fast by less.
It is then bid as fixed load until it has told its time, even while suspended (`held_once_it_says_that_it_charges`). The cost: if the agent dies for good before the next gate, that charger stays at zero for up to a day.

The rest can't be mended. What a charger does follows from its profiles and from what its own clock reads. A clock that is an hour fast reads now what a right one will in an hour.
Until it does something that the other would not, both send the same messages and so get the same profiles. Whatever holds the first now then holds the second an hour after the agent has died.
A `Relative` profile is no way out: it counts from the start of a transaction that we did not see. At a limit above zero both say `Charging`, and only a meter value, which has a timestamp, tells them apart.

An independent attack, with `ocpp-rpc` against real processes, found that slow clocks held, but a charger an hour fast ran flat out again after each reconnection and each message from its queue.
Its clock is now remembered (`fast_clock_is_not_forgotten`). A charge for part of an interval also ran on with a slow clock, and began again whenever its profile was sent again.
It now counts from the command, and a new profile ends it (`part_of_an_interval`).

A later review found that a timestamp which was only a moment late started the minute after which less is believed, so the first one from a queue was then believed at once.
Now 2 s count as no difference, and the minute starts again with each connection (`test_the_first_timestamp_of_a_queue_is_not_believed_for_an_earlier_one_that_was_late`).

Another found [N90](N90-unknown-error-code.md), and one more case. A clock that was set to local time, east of Greenwich, and that takes this for UTC, is fast by whole hours. If its timestamps have no zone, they are those of a right clock
that knows its zone. It was bid as steerable, and ignored every profile. Now both get their profiles in local time with no zone, which each reads as it writes (`takes_that_for_utc`, `leaves_no_doubt`).
The cost: one that writes such times but refuses to read them is reported and bid as fixed load, and one that reads them as UTC ends its last profile late. `ocpp-rpc` sends no such timestamp, so this met only the tests' own charger.

An independent review read through the end of summer time, mixed timestamps and a charger that takes up our time, and found nothing new. `takes_that_for_utc` fails without the fix. `summer_time_begins` passes either way, as a guard should.

An independent review saw `held_once_it_says_that_it_charges` fail without its fix. By reading, the cost of that fix also falls on a charger with a right clock that tells no time and is slow to stop. Another tester showed that on real processes: [N263](N263-slow-to-stop.md).

**No fix is left to try.** The argument above rules out any profile. The only other course is not to steer a charger that has just booted. It is then bid at the 0 kW that it draws, is handed back, and charges.
That is the same wrong power, for right clocks as well as fast ones.
