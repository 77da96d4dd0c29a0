# N343: a console that had been suspended kept the old time for two records

Status: fixed

**How it showed.** A developer found it by reading the code for [N340](N340-a-suspended-machine.md), and showed it with a fake clock.

**Cause.** A console carries the market's time forward on its monotonic clock, and took a new one only from two records in a row.

**Fix.** No record comes early. So one that is dated over 10 s ahead of that time ends it, and the console goes by its wall clock. After a suspension the leader writes the missed records at once.
If it has missed none, the console is behind until the next record, which is within the same interval or just after it.

**Test.** `tests/services/host/test_suspension.py`: `a_console_has_the_time_again`.

**Cost.** None.

An independent review read the change, and found nothing. The test fails without the fix.
