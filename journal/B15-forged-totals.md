# B15: devices agree with a price that the operator has forged

Status: open

**How it showed.** With the totals and the record's `ratio_terms` forged alike, the price became 700, devices acted, and each worked out the same price.

**Cause.** What a device hears from its neighbours is sealed, and the operator supplies the terms that unseal it.

**Tried.** Nothing yet.

**Test.** `tests/findings/test_b15_forged_totals.py` is expected to fail.
