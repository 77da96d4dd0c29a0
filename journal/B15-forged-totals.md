# B15: devices agree with a price that the operator has forged

Status: partly fixed

**How it showed.** With the totals and the record's `ratio_terms` forged alike, the price became 700, devices acted, and each worked out the same price.

**Cause.** What a device hears from its neighbours is sealed, and the operator supplies the terms that unseal it.

**Fix.** The terms are the correction less the seals, and the auditor knows the seals. It countersigns no record whose correction at the two prices is more than that of the canaries allows, which each device checks.
The leader makes the same check first, and leaves out terms that would fail it. So no member can stop the market with it.

**Test.** `tests/findings/test_b15_forged_totals.py`.

**What is left.** A forgery can hide in a true correction.

**Cost.** The request for a countersignature names the pass. Records are as before.
