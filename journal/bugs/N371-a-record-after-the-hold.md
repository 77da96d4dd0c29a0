# N371: a record that came after the deadline's hold was cut to a second bid, and called fresh

Status: fixed

**How it showed.** An independent tester found it on real processes. A home's line dropped between its pass and the record, and was back after the deadline. Meanwhile a cloud came, and the owner pressed "Charge now".
Its solar and its car were scheduled -5 and 0 kW. They were told -2 and 3.68 kW, marked fresh.

**Cause.** A hold reads the devices' limits by asking for a bid, which replaced that of the gate. The record's setpoints were then cut to it. Only a cut after a restart was marked stale ([N133](N133-cut-setpoint-called-fresh.md)).

**Fix.** The household keeps its bids until they lapse. If the newest would cut a fresh setpoint, it goes back to one that does not. So the home does what it would have done with a prompt record.
If there is none, as after a restart, or if the fuse no longer allows them, N133's rules apply: what is cut is stale.

**Test.** `tests/devices/test_late_records.py`, which failed before.

**Cost.** A late record undoes what its hold took from newer readings and choices, until the next gate. That is no later than in a home that had the record on time.

An independent attack ran the first case again, which held. In 12 prompt records, a home with a fuse, an envelope and changing readings was never marked stale by mistake, nor was a generator. Its tests fail without the fix.
