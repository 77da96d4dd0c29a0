# One padded cell stopped the console

Status: fixed

**Found by** an independent test of secrecy and bad input.

**How it showed.** A time with 40,000 spaces took 31 s to refuse, and nothing else was answered meanwhile.

**Cause.** The pattern for times backtracks, and the file was read on the console's loop.

**Fix.** A time of over 100 characters is refused first, and the file is read in a thread.

**Test.** `tests/console/test_schedule_files.py`, `test_a_long_cell_is_refused_before_any_pattern_is_tried`.

**Cost.** Nothing.
