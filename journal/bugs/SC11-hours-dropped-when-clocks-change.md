# Hours of a schedule were dropped when clocks change

Status: fixed

**Found by** an independent test of the schedule, plan and relief.

**How it showed.** In spring a block from 02:00 to 06:00 was dropped whole. In autumn a sheet of 24 hours left the repeated one out.

**Cause.** A row whose start is skipped was dropped, however late it ended. Ends were resolved apart from starts, each to its earliest meaning.

**Fix.** Only the skipped part is cut off. An end is resolved with its row: it is where another row starts, or else what the clock says. A period under an hour is refused and not stretched over the repeated hour.

**Test.** `tests/console/test_schedule_files.py`, `test_unbroken_hours_stay_unbroken_when_clocks_change` and the tests beside it.

**Cost.** Nothing.
