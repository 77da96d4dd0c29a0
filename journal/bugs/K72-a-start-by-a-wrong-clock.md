# K72: the README said that a host which starts by a wrong clock misses gates

Status: fixed

**Found by** reading the manual, which disagreed with [N250](N250-a-start-by-a-wrong-clock.md)'s fix.

**Cause.** The README's entry was out of date.

**What was tried.** On real processes under libfaketime, with a period of 12 s, one host restarted an hour ahead, an hour behind and 40 days
behind, through a broker and on direct links. Its clock was set 4 s before the next gate. It took part at that gate in all six runs.
While its clock is still wrong it sits out, as it must, since it can't know when to read its bids.

**Fix.** The entry is gone.

**Test.** `tests/protocol/clocks/test_bids_by_a_wrong_clock.py` and `test_real_processes.py` beside it.
