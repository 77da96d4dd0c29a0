# N602: a concentrator waited up to 5 s for a directory that closely followed another

Status: fixed

**How it showed.** An independent tester found it on real processes, in a run of random enrolments. Two directories came 2 s apart, just before a gate, and the auditor was paused for 2.5 s. With a deadline of 7 s, a cell of healthy homes was left out of that interval.
That was seen once. The delay repeated in every try: such a clearing took 3.7 to 3.9 s, where others took 0.3 s.

**Cause.** The leader sent a concentrator a directory at most once in 5 s, even if it was a newer one.

**Fix.** That limit holds only for sending the same one again. Those clearings then took 0.4 s.

**Test.** `tests/protocol/simulated/test_directories_to_concentrators.py`, which failed before.

**Cost.** A concentrator may be sent each of a quick run of directories. Nobody else has attacked this fix.

**Read** by an independent tester, who saw its tests fail without the fix, and found no way to break it. No new attack was run.
