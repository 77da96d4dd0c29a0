# N568: enrolling or retiring a generator raised `record_refused` on an honest record

Status: fixed

**How it showed.** An independent tester found it on real processes, with no fault. A new generator's host was started a gate before the coordinator had its directory. For a whole period the console said that devices refuse the schedule, and that the leader may be faulty. Retiring one across a gate did the same. No setpoint was wrong.

**Cause.** A host that had not joined the record's pass took each of its generators to have taken part, unless the record left it out. One that the pass's directory lacked is in neither list.

**Fix.** Such a host checks only the lines that the record has. One that joined the pass checks as before. The tester's two cases then raised no alarm.

**Test.** `test_n568_*` in `tests/console/test_alarms.py`, which failed before.

**Cost.** A host that has lost its note of the pass no longer objects to a record that drops its generator's line.

**Attacked** by an independent tester, who saw its test fail without the fix. In 86 intervals of random enrolments, retirements and ratings on real processes, in cells, no record was refused.
