# N376: an outage of the home's broker short-cycled an SG-Ready pump

Status: fixed

**How it showed.** An independent tester found it on real processes. The broker was down for 35 s. The relays opened by themselves, as they should, and 7 s later the agent closed them again. `least_run_min` was 10.

**Cause.** The agent took the pump to be on all the while.

**Fix.** It notes when each relay last had a message. After 30 s the pump counts as off from then, and rests.

**Test.** `tests/devices/test_sg_ready.py`: `has_its_rest`, which failed before.

**Cost.** After such an outage the pump misses its setpoint for up to `least_run_min`, and follows its own thermostat.

An independent attack ran the first case again, and the pump stayed off. A machine that sleeps for over 30 s was not covered: [N504](N504-a-pump-whose-agent-slept.md). Its tests fail without the fix.
