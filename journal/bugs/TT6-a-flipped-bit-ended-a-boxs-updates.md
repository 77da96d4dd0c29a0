# TT6: one flipped bit ended a box's updates

Status: fixed

**Found by** an independent test of the board's tools.

**How it showed.** With a bit flipped in `newest.json` or `first-root.json`, the box refused every plan, and blamed the web server.

**Cause.** Neither file had a checksum, and nothing wrote them again.

**Fix.** The first has a checksum, and says nothing if it is damaged. The root is kept with its hash, and is fetched again if the two differ. Either then vouches for it, so the charter is still believed only once.

**Test.** `tests/upgrades/test_plans.py`: `test_a_flipped_bit_in_what_a_box_trusts_does_not_end_its_updates`.

**Cost.** One more file.
