# E3: A deleted event ran

Status: fixed

**Found by** an independent test of events and pay.

**How it showed.** It capped 12 intervals while an unrelated event was not understood.

**Cause.** Orders had no supplier's id, so any failure held back every cancellation.

**Fix.** The list names the events that can't be read, and only those keep their last reading. See [the design](../design/following-a-supplier.md).

**Test.** `test_a_deleted_event_goes_although_another_is_not_understood`, in `tests/console/test_ven.py`.
