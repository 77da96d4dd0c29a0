# CN4: an engine stopped, or took load, on a bid that never cleared

Status: fixed

**Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** The ledger repeated 2,000 kW, and the plant was told to stop.

**Cause.** The bid moved the engine's state, and the hold was cut to that bid.

**Fix.** A bid states only an intent, which the record carries out. The bid also covers the held setpoint. See [the design](../design/only-a-record-moves-a-device.md).

**Test.** All of `tests/devices/test_committed_engines.py`.

**Cost.** An engine whose first ramp does not end a shortage loads at the third such record, and not at the second gate.
