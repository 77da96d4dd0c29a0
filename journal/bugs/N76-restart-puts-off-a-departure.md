# N76: a restart put off a car's departure by a day

Status: fixed

**How it showed.** A car was 5 kWh short at its departure, 07:00. At 07:30 the agent started again, and the car bid nothing that it must have, since its departure was now tomorrow's.
The same happened when its charger only reconnected.

**Cause.** The date of a departure was only in memory, and a reconnection dropped it with [the count of energy](W14-new-car-held-at-zero.md).

**Fix.** While a car is short, that date is kept in `devices.json`, with its charger's transaction. It is dropped when the car has had its energy, or when a status or another transaction shows that the stay is over.

**Test.** `tests/devices/test_notes.py`, which failed before. It drives the charger's session and the file. Once, by hand, a real agent was killed and given a departure that had passed, and it charged flat out.

**Cost.** One small file. If the agent is down while a car that was short leaves and comes back, and nothing shows that, the car charges at once, at any price.
A charger that begins a new transaction, as after a power cut, is still taken to have a new car.
