# N892: `status` said that no price could be set, beside a fresh one

Status: fixed

**Found by.** An independent test of the privacy fixes, on real processes.

**How it showed.** After a batch of new homes, `participation_low` was critical.

**Cause.** The console's number of homes needed still counts those that have yet to run. Only the auditor knows which they are.

**Fix.** The auditor states their number with each renewal of the term, and the leader's figure leaves them out. A follower has no term, so it names no number if a fresh record has fewer homes than its own.

**Test.** `boxes_have_yet_to_start` in `tests/protocol/simulated/test_new_homes.py`.
