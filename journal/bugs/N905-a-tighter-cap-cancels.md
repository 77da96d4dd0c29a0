# N905: a changed cap cancelled its event while the limit was lowered

Status: fixed

**Found by** an independent test of the fixes to pay, on real processes.

**How it showed.** With the limit at 300, a change from 450 to 400 ended the event. No release had that.

**Cause.** Only the very number that had been taken stayed a cap.

**Fix.** Any for those hours does, if it is no higher, or is below the config's limit.

**Test.** `test_a_cap_is_held_against_the_limit_in_force_and_stands_if_that_is_lowered`.
