# N57: a SunSpec inverter got no limit, whatever its envelope

Status: fixed

**How it showed.** With an export envelope of 2 kW, panels gave 1 or 2.05 kW at the gate. The inverter was given no limit, so when the sun grew to 6 kW nothing held it to 2 until the next gate.

**Cause.** An inverter that is to give nearly all it can was let go, so as not to waste sun.

**Fix.** With each command it is told how much more the home may give, after the other devices' setpoints. It is limited to that, unless that is beyond its rating.

**Test.** `tests/devices/test_sunspec.py`: `when_the_sun_comes_out`.

**Cost.** Sun beyond the envelope or the fuse is lost at once. Two inverters get half of the spare room each.

An independent review, by reading, tried several inverters and unsteered devices, and found nothing.
