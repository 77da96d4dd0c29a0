# N567: a price that came after its gate was confirmed, and not used

Status: fixed

**How it showed.** An independent tester found it on real processes. A price of 900 was posted while interval 2 was being cleared. The answer named that interval, and its record had 100.

**Cause.** A post was judged by the newest record, and not by the gate.

**Fix.** A post is refused if all its gates have closed, and otherwise the answer names the first that has not. The tester's post was then refused.

**Test.** `test_n567_*` in `tests/console/test_posted_prices.py`, which failed before.

**Cost.** A late price is refused even if a late leader could have used it. One that is part of a longer post is still kept, so the console may show it for the interval that is being cleared.

**Attacked** by an independent tester, who saw its test fail without the fix.

That tester saw by reading that a gate may also close while a post is being stored. The gate is now judged again after the write, and a post with no gate left gets an error that says to check the record, since it may have been used. `while_the_post_is_stored` failed before.
