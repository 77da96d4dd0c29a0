# N58: a pump that is only on or off was scheduled for part of its power

Status: fixed

**How it showed.** A 3 kW SG-Ready pump under an envelope of 2 kW was scheduled for 2 kW at every low price, and so would stay off. It got 1 kW beside a battery that took most of its envelope,
and 1.5 kW under a fee, in a home that gave 1.5 kW. No limit was broken, but the home drew less than the record said.

**Cause.** Its bid is one step. Envelopes, the fuse and the fee cut rows wherever the home's sum meets a level, even within a step.

**Fix.** Its name in the bid ends in ` (on or off)`. A limit that falls within such a step takes the whole step away, and the fee moves it whole, by the share that it imports.
A pump whose step is at the very clearing price can still get part of it, as any tie does.

**Failed attempt.** The pump was first offered only if it fitted into what other devices must draw. That left the fee, and a battery that takes the room by choice.

**Test.** `tests/devices/test_on_or_off_pumps.py`.

**Cost.** A host with such a pump cuts its rows twice. The pump's new name means that it holds no setpoint across the upgrade.

An independent attack drew 2,500 homes with such pumps, and found that the fix broke the export envelope in 43. If both limits fell within the step, the pump was turned off, and the other devices went on giving what it would have used:
6.5 kW in an envelope of 2, in the test. And a held setpoint could still be part of the step. Now such steps are settled first, and the other devices are cut to fit (`wholly_on_or_off`, which failed before).
