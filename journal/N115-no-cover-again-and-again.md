# N115: a home whose neighbours stayed down was left out of every interval

Status: partly fixed

**How it showed.** The developer who fixed [N37](N37-auditor-allows-more-than-promised.md) played 117 simulator seeds with 1,100 homes. In seed 98 a healthy home was left out three times running.
A later pass used to bring it back by luck, and sets that only shrink ended that. With one pass an interval it happened before that fix too.

**Cause.** A pass goes ahead if at most 0.2% of the agents lack cover. From 500 agents that allows one, and nothing noticed that it was always the same.

**Fix.** A cell remembers who lacked cover in the last interval. If one of them does again, the pass ends as `sat_out_again`, and the next has backup neighbours. If that does not help, the interval goes on without the home.
A home that is known to cut itself off does not count. (`protocol/cell/roster.py`)

**Test.** `tests/findings/test_n115_no_cover_again_and_again.py`.

**Cost.** One more pass in each interval for as long as such a home's neighbours stay down. A new leader, or a cell that has moved, forgets for one interval.

**What is left.** A home may still sit out a single interval, and since N37 a second pass does not bring it back. In seed 91, with 30% of the homes crashing and 20% loss, that was 1 of the only 15 healthy homes, which is over the 0.5% that is promised. That seed passed before N37's fix. The file's second test is expected to fail.
