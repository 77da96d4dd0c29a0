# TD4: Parquet with no `interval` was cleared without `unchecked`

Status: fixed

**Found by** an independent test of homes and gateways, on real processes.

**How it showed.** Twelve intervals of 1 kW were added up to one bid of 12 kW.

**Cause.** Only the CSV reader demanded that column.

**Fix.** The gateway does, for either format.

**Test.** `test_parquet_that_names_no_intervals_is_refused_although_its_pages_have_checksums` in `tests/services/test_damaged_bid_files.py`.

**Cost.** Nothing that was measured.
