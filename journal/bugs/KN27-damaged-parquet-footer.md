# KN27: a Parquet file with a damaged footer was cleared

Status: partly fixed

**Found by** a review of the project's docs, journal and tests.

**How it showed.** Of all single flipped bits in two small files, 6 and 23 gave other bids, some with rows missing.

**Cause.** Page checksums cover neither the footer nor a page's header.

**Fix.** The footer's counts, types, least and greatest values must match the rows. That leaves 0 and 3, all in the headers of pages with no dictionary or compression. A `check` column would have refused every Parquet gateway. `unchecked` files and faulty memory are as before.

**Test.** `test_no_flipped_bit_in_a_parquet_footer_changes_a_bid` in `tests/services/test_damaged_bid_files.py`.

**Cost.** One more pass over each column.
