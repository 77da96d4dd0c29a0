# N567: a price that came after its gate was confirmed, and not used

Status: partly fixed

**How it showed.** An independent tester found it on real processes. A price of 900 was posted while interval 2 was being cleared. The answer named that interval, and its record had 100.

**Cause.** A post was judged by the newest record, and not by the gate.

**Fix.** A post is refused if all its gates have closed, and otherwise the answer names the first that has not. The tester's post was then refused.

**Test.** `test_n567_*` in `tests/findings/test_n560_to_n567_limits_of_a_home.py`, which failed before.

**Cost.** A late price is refused even if a late leader could have used it. One that is part of a longer post is still kept, so the console may show it for the interval that is being cleared.

**Attacked** by an independent tester, who saw its test fail without the fix.

**What is left.** That tester saw by reading that a gate may close while a post is being stored. The post is then accepted, and that interval's price may go unused. The answer does not name that interval as its first, so for a single price its first is after its last.
`while_the_post_is_stored` shows it, and is expected to fail. No fix was tried. The console could refuse in that case too, though the price is already stored.
