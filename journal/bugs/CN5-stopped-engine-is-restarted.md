# CN5: an engine that stopped in a lost link was restarted at once

Status: fixed

**Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** It rested for 8 s of 60.

**Cause.** Its state moved only at a gate, and `run` followed the state.

**Fix.** A command to go on is turned into a stop, at the port, once the engine reads at rest. After a lost broker it is withheld until there is a reading. The state follows between gates.

**Test.** `test_one_that_stops_between_gates_keeps_its_least_rest` in `tests/devices/test_committed_engines.py`.

**Cost.** Nothing that was measured.
