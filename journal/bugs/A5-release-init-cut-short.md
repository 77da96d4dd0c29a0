# A5: a `release init` that was killed could not be finished

Status: fixed

**How it showed.** An independent test of boxes' updates found it. `init`, `replace-keys` and `renew` all exited 2.

**Cause.** `init` went by the first file that it writes, and the other commands by the last.

**Fix.** `init` starts again unless the folder has a plan, a release or a second set of keys.

**Test.** `test_an_init_that_was_cut_short_can_be_run_again_but_none_replaces_keys_in_use`.
