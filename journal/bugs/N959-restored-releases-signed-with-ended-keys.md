# N959: a restored folder of releases signed with ended keys

Status: fixed

**How it showed.** An independent test of the board's tools, on real processes: `releases/public` was restored from before `replace-keys`. Commands exited 0, and boxes refused every plan.

**Cause.** Keys that the newest root does not list were skipped in silence, even those of a later root.

**Fix.** Keys of a later root make every command refuse, and say what to copy back.

**Test.** `test_a_folder_from_before_a_change_of_keys_signs_nothing`.
