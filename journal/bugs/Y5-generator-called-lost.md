# Y5: A generator that was brought back was called lost

Status: fixed

**Found by** an independent test of the console in a browser.

**How it showed.** While intervals were stale, a red alarm blamed its healthy host.

**Cause.** A stale record repeats the generators of a schedule from which it had been taken out.

**Fix.** It is left out only if it was in service in the last fresh record.

**Test.** `test_a_generator_that_is_brought_back_while_intervals_are_stale_is_not_called_lost`, in `tests/pages/test_console_verdicts.py`.
