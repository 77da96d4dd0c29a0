# N173: a wiped host's rows went back an interval

Status: fixed

**How it showed.** An independent tester saw it once on real processes: rows went from interval 5 to 4. The simulator repeats it, with a deadline within 2 s of the period.

**Cause.** Just after the next gate, the setpoints of interval 5 are no longer fresh, but only interval 4 is overdue. A host with no journal held for that, as if its clock were behind. They also expired an interval early.

**Fix.** If their gate had closed when the host started, it holds for their own interval.

**Test.** `test_n173_*` in `tests/services/host/test_last_told.py`, which failed before.

**Cost.** None.

**Afterwards.** An independent review saw the test fail without the fix.
