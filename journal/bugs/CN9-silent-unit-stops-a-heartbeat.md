# CN9: a silent unit stopped its neighbour's heartbeat

Status: fixed

**Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** The healthy engine's heartbeat stopped for 11 s, twice in 90 s.

**Cause.** The gateway's one connection was held through each timeout of 10 s.

**Fix.** Beside a plant, a unit is waited for 1 s, or twice its slowest answer, and never over 3 s. All silent units share one turn every 5 s.

**Test.** `test_silent_units_leave_the_gateway_free_for_a_heartbeat` in `tests/devices/test_plant_registers.py`.

**Cost.** A unit that shares a gateway with a plant must answer within 3 s.
