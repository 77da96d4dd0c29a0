# N56: a row of envelopes with decimal commas, or cut short, was signed

Status: fixed

**How it showed.** `0,4,5,3,2` was signed as 4 and 5 kW, for 4.5 and 3.2. `0,4` was signed with no limit on export, and `0` with none at all.

**Cause.** Cells beyond the header were dropped, and missing ones were taken as empty, which means no limit.

**Fix.** Each row needs one cell for each column, in the file of envelopes and in that of homes.

**Test.** `tests/cli/test_enroll.py`: `too_many_or_too_few_cells`.

**Cost.** None.

An independent review, by reading, found one thing that no row can show: a file that is cut within its very last cell.
