# N760: a post of later prices hides the loss of those that wait

Status: open

**How it showed.** An independent test of the fixes to posts found it. With the coordinator's and the auditor's disks wiped, and later prices posted before the next gate, intervals that were confirmed at 250 cleared at 100.

**Cause.** The record's mark holds only dates and an end, so any newer post that ends later bears it out.

**Fix.** None has been tried. The mark could name which intervals have prices.

**Test.** `test_nor_do_later_prices_hide_their_loss` is a strict xfail.
