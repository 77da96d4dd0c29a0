# N892: `status` said that no price could be set, beside a fresh one

Status: partly fixed

**Found by.** An independent test of the privacy fixes, on real processes.

**How it showed.** After a batch of new homes, `participation_low` was critical.

**Cause.** The console's number of homes needed still counts those that have yet to run. Only the auditor knows which they are.

**Fix.** If a fresh record has fewer homes than that, it is a warning, and names no number. Other messages still give the larger number.

**Test.** `boxes_have_yet_to_start` in `tests/protocol/simulated/test_new_homes.py`.
