# N1050: cells of homes that had yet to run passed for an outage

Status: fixed

**Found by** an independent test of [N921](N921-all-lines-cut-with-the-broker-up.md)'s fix, which caused it.

**How it showed.** Once such a batch filled whole cells, every clearing took 23 s of a deadline of 26, where it had taken 0.9 s.

**Cause.** The leader compared the homes that it heard with a share of all that are enrolled.

**Fix.** It compares them with what the last pass needed, and at first with the homes of the newest record.

**Test.** `test_a_whole_cell_of_them_is_not_taken_for_an_outage`.
