# E4: A running event could not be shortened or lengthened

Status: fixed

**Found by** an independent test of events and pay.

**How it showed.** A shortened one overran, and a lengthened one lacked 24 intervals.

**Cause.** A new end was a cancellation and a call, and no call can start in the past.

**Fix.** `EventRules.reshaped` changes an event's hours in place, and the auditor retraces that. See [the design](../design/following-a-supplier.md).

**Test.** `test_a_running_event_is_shortened_or_lengthened_up_to_its_last_moment`, in `tests/market/test_following.py`.
