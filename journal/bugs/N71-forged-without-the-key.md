# N71: devices agreed with totals that were forged without the key

Status: fixed

**How it showed.** In the simulator, after the fix for [B15](B15-forged-totals.md), every device agreed with each of these.
- The operator added 2⁶³ to a total, which turns a surplus into a shortfall, and 2³¹ to the receipts. The price more than doubled.
- In gossip it left the terms alone, and gave false totals an error bound nearly as large as they were.

**Cause.** A receipt was the top of key × row modulo 2⁶⁴, and any odd key times 2⁶³ is 2⁶³. Each lower bit only halved the chance of a guess. And a device excused whatever error the record claimed.

**Fix.** Each half of a number has a factor of its own. The auditor is told the sum of the rows' top halves, and refuses halves that so many rows could not have.
A device excuses no wider bound than the leader ever uses. A host may have only one row in a repair, since each step gave the same row another name.

**Test.** `tests/findings/test_n71_forged_receipts.py` and `tests/consensus/test_receipts.py`.

**Cost.** A cell's total has 8 more bytes a column, and a cell keeps 4 more for each number that is handed in. Beyond the correction, the auditor learns how often the masked rows' halves carried. Records are as before.
