# N87: a lasting shortage drove a generator past its envelope and its fuse

Status: fixed

**How it showed.** A generator of 500 kW had an export limit of 135 kW, by its envelope or by its main fuse. Thirty shortages running took it to 340 kW.

**Cause.** [N10](N10-shortage-of-ramp.md)'s fix at first raised the least that a generator bids, and whatever a home bids at any price passes both limits.

**Fix.** The home first takes every device's whole bid. Each generator in turn may then narrow its own limits by the room that those leave, in a shortage or a surplus.

**Test.** `tests/protocol/simulated/test_shortage_of_ramp.py`: `past_its_envelope_or_its_fuse`.

**Cost.** A generator's bid is worked out twice while an imbalance lasts.
