# N453: a `told` that named a device twice was believed

Status: fixed

**How it showed.** A lead from reading, then run. Such an answer was accepted. The search for held setpoints takes rows to be unique, and given one twice it matched the wrong rows, or pointed past the end.

**Cause.** `Setpoints.as_saved` checked each row by itself.

**Fix.** It refuses two rows with the same agent and name, as it does any answer that makes no sense. The host logs that, and goes by its journal. A name that is only listed twice is merged, as in bids.

**Test.** `test_n453_*` in `tests/services/test_custom_equipment.py`. Both cases failed before.

**Cost.** None seen.

An independent review read the fix, and saw its tests fail without it. It found nothing, but ran no new case.
