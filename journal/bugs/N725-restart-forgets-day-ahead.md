# N725: a restart of the auditor forgot the last good day-ahead prices

Status: fixed

**How it showed.** An independent test of the connectors found it. After a failed download and a restart, the forecast was empty.

**Cause.** The prices were only in memory.

**Fix.** They are kept in `data_dir`, with the timetable that numbers them.

**Test.** `test_the_last_good_file_outlasts_a_restart_but_not_its_timetable`.
