# CN3: a generator that could not be reached was cleared and confirmed

Status: fixed

**Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** For ten minutes fresh records had 5,000 kW from a stopped engine, with no alarm.

**Cause.** A lost link counted only once the readings were `silent_after_s` old, and a lost broker not at all.

**Fix.** A generator that is cut off at a gate confirms nothing. After a quarter of an interval, or once its readings have stopped, it is bid at zero. A home's device that is cut off for as long is bid at its last reading, and is told that if it comes back.

**Test.** `test_one_that_can_not_be_reached_is_not_counted_and_is_reported_until_it_is_back` in `tests/devices/test_tripped_generators.py`.

**Cost.** A plant that runs on without its link is not counted, and is left to its own default until the next gate.
