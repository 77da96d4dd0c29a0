# PR5: while a fleet was rolled out, a relief showed one home in the ledger

Status: fixed. Found by an independent test of privacy and roles.

**How it showed.** A district of 3,000 homes ran, and one home elsewhere. Another 27,000 were enrolled. After a relief of the district, each record's two totals gave that home's heat pump to the watt.

**Cause.** The substation's tenth was taken of all enrolled homes, and the auditor counted fixed loads towards `min_homes`.

**Fix.** The auditor opens no set with fewer than `min_homes` outside the substation that bids a fixed load. The console refuses a call unless the bounds hold, within a quarter, for the homes of the day's fullest record.

The auditor could have refused the relief's record instead, by the homes that have run. But the leader can't know that count exactly, and a record that the auditor refuses stops the chain.

**Test.** `test_no_total_is_opened_in_which_too_few_homes_respond` in `tests/protocol/simulated/test_relief.py`, and `test_the_bounds_must_hold_for_the_homes_that_really_take_part` in `tests/console/test_reliefs.py`.

**Cost.** If the other homes fall under `min_homes` within a relief or the day after, intervals are stale. With the default share, that takes the retirement of most of the fleet.
