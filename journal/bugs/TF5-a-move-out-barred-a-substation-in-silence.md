# TF5: a move-out put a substation out of bounds in silence

Status: fixed

**Found by** a test of this release's fixes.

**How it showed.** `member --move-out` left a substation with too few homes, and said nothing. The next relief was refused.

**Cause.** Only `retire` and `rules` looked.

**Fix.** A move-out, `recover` and `list` look too.

**Test.** `tests/authority/test_substations.py`: `test_and_when_a_member_who_moves_out_does`.

**Cost.** A move-out reads the whole directory.
