# N403: after a long wait for the first gate, hosts found its record too late

Status: fixed

**How it showed.** An independent tester found it, on real processes. With a period of 1 s and a wait of 1,150 s, no host gave a setpoint for the first record. At the default period it would take 3.5 days.

**Cause.** The leader's reading of a silent host's monotonic clock loses a thousandth of the time that passes. The host counts that as time in transit, and adds it to the record's age.

**Fix.** A host that has been silent for two periods, and at least a minute, is sent an empty `Commit`. Its answer gives a new reading, as in [N402](N402-slewed-clocks.md).

**Test.** `waited_long` in `tests/protocol/clocks/test_slewed_clocks.py`.

**Cost.** That message and its answer, only while there are no records.

An independent review read the fix, and saw its tests fail without it. It found nothing, but ran no new case.
