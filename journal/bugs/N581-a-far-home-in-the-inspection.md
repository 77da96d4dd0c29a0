# N581: a home with a round trip of 600 ms was left out in the inspection

Status: fixed

**How it showed.** An independent tester found it on real processes, with real TCP. The coordinator was restarted every second interval, and the far home was left out of 4 intervals in 12. With no ratings it was left out of none. It came with the fix of [L1](L1-one-member-sets-the-price.md).

**Cause.** Each of the inspection's two replies is up to 23 kB, which often takes two round trips. A single home that was not yet known to be slow had only 1.1 s for each. Once it was its report that came too late, probably behind the copies of its proof.

**Fix.** A single agent has 1 s more for each of the two replies, known or not. A single home whose reply there was over 0.4 s late is worth more time for the rest of that pass. All this comes out of the time that it could already have once it was known.
In the tester's lane the home was then left out of none of 12, on full cores.

**Test.** `tests/findings/test_n581_a_far_home_in_the_inspection.py`. Its four far homes were left out before.

**Cost.** A home that falls silent in the inspection holds the pass up for 1 s more. One that dawdles there can use its 2 s for the other steps in a leader's first pass too.

An independent tester read the fix for a way past a home's 2 s of extra time, and found none. The four cases failed without it. The far home's lane was not run again.
