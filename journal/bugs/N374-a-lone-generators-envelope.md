# N374: a home with only a generator was commanded past its envelope in a long shortage

Status: fixed

**How it showed.** An independent tester found it on real processes. A unit of 80 kW was enrolled as a home, with an envelope of 20 kW. Once a shortage had outlasted its hold, it was told up to 70 kW.

**Cause.** A household got its envelope with the outlook, and one with only generators takes no outlook. The host cuts only what it holds. The test of [N87](N87-shortage-passes-the-envelope.md) gave the envelope by hand.

**Fix.** Such a household is given its envelope with each bid, and after a restart.

**Test.** `tests/devices/test_fuses_and_envelopes.py`: `only_a_generator` and `takes_up_a_setpoint`, which failed before.

**Cost.** None seen.

An independent attack ran the first case again, and the unit stopped at 20 kW. Its tests fail without the fix.
