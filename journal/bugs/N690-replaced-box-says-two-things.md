# N690: a replaced box gave one of two reasons, by a race

- **Found by:** CI, where `test_a_new_box_takes_over_a_running_home_and_then_its_member_moves_out` waited 300 s for the old box to say
  "replaced by a new one".
- **Cause:** the directory that revokes a box goes to the box and to its broker's guard at once. If the guard is first, the box is cut
  off without it, for good. It then said only that its token was "revoked or expired". The sentence about a new box needed the directory.
- **To make it fail:** stop the old box while the new one joins, and start it again. It failed in that way before the fix. Pausing the
  box does not do it, since the directory waits in its socket. CI kept no status, so the race itself is inferred.
- **Fix:** both ways of learning give one sentence, `reasons.REVOKED`, which names every cause.
- **Test:** that test, with `is_away`. It now also needs `--status` to succeed, and to say "fresh": `"STALE" not in` passed on an error.
