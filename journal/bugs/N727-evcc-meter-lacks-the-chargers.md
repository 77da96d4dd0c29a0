# N727: evcc's meter lacked its chargers

Status: fixed

**Found by.** An independent test of clients and connectors, on real processes.

**How it showed.** A battery charged to 12.86 kW on a fuse of 9.2. With `includes`, it was taken off twice.

**Cause.** `homePower` is the grid's power less evcc's own devices.

**Fix.** Load points that the file does not describe are added to it, and devices that are read from evcc are never taken off it. No real evcc was run.

**Test.** `tests/devices/test_evcc_as_a_meter.py`.
