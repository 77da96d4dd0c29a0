# N770: Giving the sheets again after a restore undoes a member's kW

Status: open

**Found by** an independent test of the board's tools.

**How it showed.** A sheet opened 6,000 accounts at 5 kW, too many for the nodes' copy. A second raised one to 8 kW from the month before.
After a restore both were given again, in order. That member was back at 5 kW from the present month, and was paid 50.00 in place of 80.00.

**Cause.** `AccountRows.catch_up` plays the changes that follow the lost one. The first sheet then counts as news from this month, and the second keeps that later figure.

**Why it is open.** No fix was tried, for lack of time. A sheet that is given again looks like a true change back. Not playing the later changes would lose confirmed ones.
Until then, leave out of the earlier sheet the rows that a later one changed, and check those members with `member`.

**Test.** `test_giving_the_sheets_again_in_order_does_not_undo_a_backdated_kw`, in `tests/authority/test_restored_register.py`, which is expected to fail.
