# Eleven more schedule files lost their ends, direction or unit

Status: partly fixed

**Found by** an independent test of the fixes to SC10, RP2 and RP3.

**How it showed.** A column `period` with `17:00-20:00`, `end` with `20`, ends that were days later, `Export to grid`, `Energy (kWh)` and a line `Unit;MW` above the header all got status 200.

**Cause.** An unread column counted only if its cells were single times of day, or bare words.

**Fix.** An unread column is also tried as `ends_at`, and as ranges or lengths. One whose title says that it has ends must be shown to agree. Units are found after a name, and above the header.

**Test.** `tests/console/test_schedule_files.py`, `test_ends_under_another_title_are_refused_by_name` and those at its end.

**Cost.** Nothing.

**Left.** Directions are known by lists of words, so one in another language is still dropped. `test_a_column_that_says_export_in_polish_is_refused` is expected to fail.
