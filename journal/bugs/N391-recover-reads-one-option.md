# N391: `recover` read only the last of several `--certificate` options

Status: fixed

**How it showed.** An independent tester, on real processes. `recover --certificate A --certificate B` said that A's node was unknown, and advised `--drop-unknown`, which would have cut it off.
A renewal with the same key was passed over in silence, so a later `revoke` would miss its broker token. `--directory` was read the same way.

**Cause.** Each use of the option replaced the files of the one before.

**Fix.** They add up.

**Test.** `n391` in `tests/findings/test_n390_n391_a_wrong_clock_and_repeated_options.py`, which failed before. The tester's command now recovers.

**Cost.** None.
