# KN53: a stolen key read all past setpoints of a host that had not joined by invitation

Status: fixed. Found by the project's own list of known issues.

**How it showed.** Whoever had kept a cell's encrypted copies, and later stole a host's key, could open all of them.

**Cause.** Only `join` made the secret that is hashed forward each day.

**Fix.** The authority writes `daily.key` into each host's folder that it certifies, at enrolment or renewal.

A host could have made its own at its first start. But one that is set up again from the authority's folder could then not open its cell's copy.

**Test.** `test_a_stolen_key_opens_no_copy_from_before_yesterday` in `tests/privacy/test_stolen_home.py`.

**Cost.** One more file in each folder. Until you delete that folder at the authority, it has the first day's secret, as it has the key.
