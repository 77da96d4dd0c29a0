# N115: a home whose neighbours stayed down was left out of every interval

Status: fixed

**How it showed.** The developer who fixed [N37](N37-auditor-allows-more-than-promised.md) played 117 simulator seeds with 1,100 homes. In seed 98 a healthy home was left out three times running.
In seed 91 one sat out once, but it was 1 of the only 15 healthy homes, which is over the 0.5% that is promised.
A later pass used to bring such a home back by luck, and sets that only shrink ended that. With one pass an interval it happened before that fix too.

**Cause.** A pass goes ahead if at most 0.2% of the agents lack cover. From 500 agents that allows one, and nothing gave it a second chance.

**Fix.** If anybody has lacked cover, the leader runs the pass again with backup neighbours before it has anything opened (`few_lack_cover`, in `protocol/coordinator/summing.py`).
It does so once an interval. If that pass fails or is too slow, the earlier one is opened. A home that is known to cut itself off does not count.

**Failed attempt.** Each cell first remembered who had sat out the last interval, and ended the pass if one did again. That left seed 91 broken, and an independent tester found that it could stop the market: [N180](N180-a-pass-for-each-cell.md).

**Test.** `tests/findings/test_n115_no_cover_again_and_again.py`. Other changes have since moved seed 91's story. At 7858ff4, both seeds break promise 5 without this fix, and keep it with it.

**Cost.** One more whole pass in each interval in which a home lacks cover. From 500 agents on there used to be none.

**Limits.** The pass is not repeated if under twice its time is left, or half of `max_passes` are used. After the repeat, each opened pass may still lose 0.2% of the agents, and those stay out. An independent attack showed that this can break the promise: [N292](N292-homes-that-sit-out-add-up.md).
