# TC2: an acknowledgement silenced later returns of its alarm

Status: fixed. Found by an independent test of clocks and the console.

**How it showed.** An alarm was acknowledged while the console's clock was an hour ahead. For that hour, each return of it was acknowledged from its first moment.

**Cause.** Only its date tied an acknowledgement to an alarm, and that was by the machine's clock.

**Fix.** It is dated by the market's time, and one that the console already had when the alarm began or got worse does not count.

**Test.** `test_an_acknowledgement_at_a_wrong_clock_covers_that_alarm_and_not_its_return` in `tests/console/test_alarms.py`.

**Cost.** None.
