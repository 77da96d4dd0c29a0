# A file's own ends were ignored

Status: fixed

**Found by** an independent test of the schedule, plan and relief.

**How it showed.** Three rows such as `13.04.2027 17:00 - 13.04.2027 20:00` lasted 24 hours each. So did rows with a column `End time`. In the auditor's prices, a block of four hours held for one.

**Cause.** The reader of times returned only starts.

**Fix.** `system/periods.py` gives both, for schedules and prices. An unread column is judged by its cells, since titles come in any language: if its times could end the rows, and differ from the ends that are used, it is refused by name.

**Test.** `tests/console/test_schedule_files.py`, `test_ends_under_another_title_are_refused_by_name`, and `test_a_price_holds_until_the_end_that_its_row_gives`.

**Cost.** Nothing.
