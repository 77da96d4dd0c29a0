# N152: a clock that stepped forward just after the act lost the new command

Status: fixed

**How it showed.** The outside check found it, on real processes, in the lanes `clocks` and `clock_at_the_act`. The new command was never published, and the old one never turned stale.
The home said that it had acted.

**Cause.** The MQTT adapter asked the computer's clock whether a command's period was over, and sends no such command as fresh. The household went by uptime, and so never marked it stale.

**Fix.** A port is given each command with the seconds that it has left, and counts those by uptime. The MQTT adapter goes by that, for `valid_for_s` too.

**Test.** `tests/devices/test_time.py`: `set_forward_just_after_the_act`.

**Cost.** None. As before ([W23](W23-clock-set-back-and-rating.md)), `valid_until` is never put off. So a device on the same clock as the agent lets go when that is set forward past it, until the next command. So do SunSpec devices and SG-Ready relays.

An independent review read it for fresh, stale and repeated commands, and found nothing new. The test fails without the fix.
