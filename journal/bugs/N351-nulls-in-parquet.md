# N351: a null in a dictionary column of `bids.parquet` was read as another row's value

Status: fixed

**How it showed.** An independent tester found it on real processes, with the columns that pandas writes for a category. A home with no car was told 7 kW for one, marked fresh, and `problems.txt` was not written.
A null in a plain `device` column gave a device called `None`, and a column of bytes gave `b'base'`.

**Cause.** PyArrow's `to_numpy` does not keep a dictionary's nulls. Names were made with `str`, whatever they were.

**Fix.** A dictionary is first cast to its values' type, bytes are decoded, and a null device is a bad row.

**Test.** `tests/services/test_damaged_bid_files.py`, which failed before.

**Cost.** A row with a null device now leaves its agent out.

An independent review, by reading, followed nulls in other types of column, and found nothing new. The tests fail without the fix.
