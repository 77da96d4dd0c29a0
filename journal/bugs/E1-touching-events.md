# E1: Two events that touch cancelled each other

Status: fixed

**Found by** an independent test of events and pay.

**How it showed.** When the first of two touching events ended, 23 of 36 confirmed intervals lost their cap.

**Cause.** An event was known by its start, which moved once the finished part was dropped.

**Fix.** Only the intervals from the next gate on are compared. See [the design](../design/following-a-supplier.md).

**Test.** `test_events_that_touch_run_to_the_end_whatever_is_listed_of_their_past`, in `tests/market/test_following.py`.
