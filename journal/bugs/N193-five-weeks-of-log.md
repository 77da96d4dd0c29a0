# N193: the auditor's log kept 10,000 intervals, and not five weeks

Status: fixed

**How it showed.** An independent tester found it on real processes. With a period of 10 s, pages were gone after 28 hours. Even at the default period it kept only 34.7 days.

**Cause.** The limit was a number of intervals, whatever the period.

**Fix.** It follows from the period: five weeks, and at least 10,000 intervals.

**Test.** `test_five_weeks_are_kept_whatever_the_period` in `tests/ledger/test_audit_log.py`, on both stores, which failed before.

**Cost.** A short period takes more disk. From 60 kB an interval at 400,000 homes, that comes to 3 GB at 60 s and 18 GB at 10 s. So such a fleet needs a larger `quota_gib` below 30 s. Members warn at three quarters of it.

**An independent attack** read the change, and saw its test fail without it. It found nothing, and ran no real deployment for it.
