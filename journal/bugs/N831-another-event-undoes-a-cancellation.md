# N831: a change to another event undid an operator's cancellation

Status: fixed

**Found by** an independent test of events and pay, on real processes.

**How it showed.** The operator cancelled two overlapping events. The supplier deleted one, and the other ran.

**Cause.** An event counted as changed if it became, or ceased to be, an interval's lowest cap.

**Fix.** Its own requests must differ too.

**Test.** `test_a_cancellation_stands_when_another_event_goes_or_comes`.
