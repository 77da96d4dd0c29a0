# N900: a look at a paid month moved its end

Status: fixed

**Found by** an independent test of the fixes to pay, on real processes.

**How it showed.** After `--zone X --so-far`, the next month paid an event again. No release had that.

**Cause.** Any run on a whole ledger replaced the month's noted ends.

**Fix.** Only a run with `--zone`, and without `--so-far`, does.

**Test.** `test_an_event_between_two_midnights_is_paid_once`.
