# N452: a bid file with a column twice was misread, or failed with no `problems.txt`

Status: fixed

**How it showed.** A lead from reading, then run. With a column's name twice, a Parquet file raised `KeyError`, and no `problems.txt` was written. A CSV file was read with the last of the two, and nothing was said.

**Cause.** Nothing checked that names differ.

**Fix.** Both formats are refused if a column that is read comes twice, and `problems.txt` names it. Other columns may repeat.

**Test.** `test_n452_*` in `tests/services/test_damaged_bid_files.py`. Fourteen cases failed before.

**Cost.** A CSV file that repeats such a column with the same values is now refused too.

An independent attack gave a real host a CSV file with a column twice. `problems.txt` named the column, and the mended file cleared.
