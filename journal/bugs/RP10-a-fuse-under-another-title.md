# RP10: a column of fuses under another title was ignored

Status: partly fixed

**Found by** an independent test with inputs from public reports.

**How it showed.** A sheet had `Main fuse`, and every home got the rating of `init`. A farm was left out.

**Cause.** Near misses were looked for only among columns of kW.

**Fix.** A title that speaks of a fuse, a breaker or amps is refused, unless the sheet has `fuse` or rates every row.

**Test.** `tests/authority/test_restored_register.py`: `test_a_column_that_only_looks_like_the_fuse_is_refused`.

**Cost.** Such a column that means something else must be renamed.

**Left.** A title in another language, such as `Hauptsicherung`, is still passed over. `test_so_is_one_whose_title_is_in_another_language` is expected to fail.
