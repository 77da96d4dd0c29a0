# A time with a dot lost its minutes

Status: fixed

**Found by** an independent test with inputs from public reports.

**How it showed.** A block from `17.30` to `19.45` was nominated from 17:00 to 19:00, with status 200.

**Cause.** `datetime.fromisoformat` takes much that is not ISO 8601, and read `.30` as a part of a second.

**Fix.** It gets only cells that match a strict pattern. The other reader takes a dot for a colon.

**Test.** `tests/console/test_schedule_files.py`, `test_a_block_keeps_its_minutes_and_its_end` and `test_no_part_of_a_time_is_dropped`.

**Cost.** Nothing.
