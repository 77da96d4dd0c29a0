# R4: a host cleared 2,000 kW as 2 kW

Status: fixed

**How it showed.** An independent test of terms, envelopes and files found it. A sealed file with `-2.000` was refused in intervals that also had `60,5`, and cleared in the others.

**Cause.** The mark was inferred after the other intervals' rows had been dropped. Numbers such as `1.234,5` were no evidence at all.

**Fix.** The table keeps the file's lines, and infers the mark from all of them, when a cell is in doubt. Any number that fits only one mark is evidence.

**Test.** `tests/services/host/test_decimal_mark.py`, and `test_any_number_that_shows_the_mark_keeps_thousands_from_passing_for_decimals`.
