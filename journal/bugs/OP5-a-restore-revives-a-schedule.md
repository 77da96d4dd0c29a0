# OP5: a restore brought a withdrawn schedule back into force

Status: fixed. Found by an independent test of the operator's tools.

**How it showed.** With both disks lost and a backup from before the withdrawal, fresh records cleared at 236 for 100.

**Cause.** Records marked the newer post, but only prices were held against the mark.

**Fix.** The leader and the console cut out of the nominations whatever the last record's mark dates later than any post in hand.

**Test.** `test_a_restore_does_not_bring_back_what_a_lost_post_had_replaced` in `tests/console/test_nominations.py`.

**Cost.** None.
