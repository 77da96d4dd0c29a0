# TT3: `--move-in` ignored the fuse in its file

Status: fixed

**Found by** an independent test of the board's tools.

**How it showed.** The row said 1x16, and the new home was rated 100 kW.

**Cause.** Only the file's accounts were read.

**Fix.** Its `fuse` and `rating_kw` count, as in `invite --from`.

**Test.** `tests/authority/test_restored_register.py`: `test_a_new_home_has_the_fuse_of_its_row_in_the_file_of_moves`.

**Cost.** None.
