# E5: A moved event was cancelled, and its new hours refused

Status: fixed

**Found by** an independent test of events and pay.

**How it showed.** The month's last event was cut to its second hour, which then had no cap.

**Cause.** The cancellation was an order of its own, posted before the call was tried.

**Fix.** A change is made whole or not at all, and giving up hours needs no new call. See [the design](../design/following-a-supplier.md).

**Test.** `test_the_months_last_event_can_be_cut_and_split_after_it_is_announced`, in `tests/market/test_following.py`.
