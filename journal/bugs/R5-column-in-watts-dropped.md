# R5: a column `Import (W)` was dropped, and `import_kw (A)` was read as kW

Status: fixed

**How it showed.** An independent test of terms, envelopes and files found it. Homes limited to 30 kW in all drew 110.

**Cause.** The reader refused a list of wrong units, and only on titles that it had matched.

**Fix.** `system/column_titles.py` accepts a list of words beside a power, and refuses the rest. A title that has the word of a missing power is refused by name.

**Cost.** A harmless note that is not listed, such as `(2027)`, is refused too.

**Test.** `test_a_power_in_another_unit_is_neither_read_nor_dropped`.
