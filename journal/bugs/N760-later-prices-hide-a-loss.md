# N760: a post of later prices hides the loss of those that wait

Status: fixed

**How it showed.** An independent test of the fixes to posts found it. With the coordinator's and the auditor's disks wiped, and later prices posted before the next gate, intervals that were confirmed at 250 cleared at 100.

**Cause.** The record's mark held only dates and an end, so any newer post that ends later bore it out.

**Fix.** The mark names each stretch of priced intervals, with its post's date. A price is lost exactly if the mark dates it later than any post in hand.
So an interval that never had a price is no longer stale either. A stretch takes 4 to 12 bytes, and a market that posts once a day has two.

**Test.** `test_nor_do_later_prices_hide_their_loss`, and the seeded `test_an_interval_is_stale_exactly_if_its_confirmed_price_is_gone`.
