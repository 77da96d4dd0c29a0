# W23: a clock that was set back lengthened commands, and a home over its rating held

Status: fixed

**How it showed.** With the clock set back an hour, `valid_for_s` grew by an hour. So did a SunSpec battery's timeout (3,919 s), the time that SG-Ready relays stayed closed,
and a charging profile once the charger took our time. A home over its rating held its last setpoint, though docs/home.md says that it runs on its defaults.

**Cause.** A command's end was noted in Unix seconds, and compared with the clock later. The rating was checked outside the household, which so never knew that it sat out.

**Fix.** A port gives out its command with the times brought forward by as much as the clock has since been set back, so every adapter sends it again. A clock that is set forward
only ends a command early, as before. A charger's profile stays on the time that it last had from us, until its next heartbeat. The household is told of the rating, and lets its devices go as it does when it has no readings.

**Test.** The tests with a `clock` in `tests/devices/test_time.py`, and `tests/services/test_ratings.py`.

**Failed attempt.** Sending every command again also repeated, as fresh, one whose period had just ended. The outside check's lane `clocks` caught that. Over MQTT, such a one now waits for its successor.

**Cost.** A device that goes by `valid_until` on a right clock of its own lets go when ours is set back wrongly.

An independent attack set the clock forward instead, as when a computer first gets the time. The fix then brought a profile's end forward too, which freed a charger that keeps its own right time.
An end is now only ever put off (`put_right_at_last`).
A real home that was killed and restarted while over its rating stayed on its defaults.
