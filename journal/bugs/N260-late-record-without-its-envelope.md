# N260: after a restart, a record of another interval was cut without the home's envelope

Status: fixed

**How it showed.** An independent tester suspected it by reading, and another showed it in a test: solar with an envelope of 2 kW was told that it could give any power.
It never showed on real processes, in 20 restarts. The record came either before the inverter's first reading, which is [N261](N261-late-record-before-a-reading.md), or after the agent had read its bids.

**Cause.** The home's limits were worked out before the agent knew its own number, by which its envelope is found.

**Fix.** The first setpoints give the number, and the limits are then worked out again.

**Test.** `keeps_the_envelope`, in `tests/devices/test_restarts.py`, which failed before.

**Cost.** None seen.

An independent review read the fix, and found nothing new. Its test fails without it.
