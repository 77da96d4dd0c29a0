# K71: a charger's wrong clock defeats its setpoint

Status: partly fixed

**Found by.** A review of the project's own docs and journal.

**How it showed.** One that has told no time is not steered. A slow one ends its setpoint late if the agent dies.

**Cause.** A profile's times are by the charger's clock.

**Fix.** Shortening a profile would free the car past the fuse whenever a heartbeat sets the clock right. So the profile gets a gap at full current, from where
the slow clock reaches its end until a minute before the true time. It then holds and lapses on time by either clock. It costs two more periods, which a charger that refuses
them does without. In the gap it outranks the owner's own profile. A clock that is under seven minutes slow leaves no room for a gap.
One that has told no time is still not steered, and is reported: a relative profile counts from the transaction's start, which is then unknown.

**Test.** `test_a_setpoint_lapses_on_time_by_a_clock_that_is_slow` and `test_it_holds_as_long_if_that_clock_is_set_right`, in `tests/devices/test_charger_quirks.py`. Two minutes is expected to fail.

**Why no profile can mend the rest.** Take a clock that is 120 s slow, and a setpoint for 320 s. When that clock shows 250 s, the car must be free if the clock is still slow,
and held if it has been set right. A profile gives one limit for each time that the clock shows.
