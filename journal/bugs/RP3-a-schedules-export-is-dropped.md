# A schedule's column of export was dropped

Status: fixed

**Found by** an independent test with inputs from public reports.

**How it showed.** `import_kw` 0 beside `export_kw` 300 curtailed the panels to nothing.

**Cause.** Only `import_kw` was read.

**Fix.** `export_kw` counts against the import. Other columns that give an export or a direction are refused by name.

**Test.** `tests/console/test_schedule_files.py`, `test_export_in_a_column_of_its_own_counts_against_the_import`.

**Cost.** Nothing.
