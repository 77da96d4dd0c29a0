# KN71: NATS could miss a subscription that was made as a message crossed the route

Status: fixed

**Found by** a test that failed now and then. Only the test had been changed.

**Cause.** A server caches who reads a subject on a route, and dates that cache after the look-up. A subscription in between is missed until any other changes.

**Fix.** Half a second after it has subscribed, a client makes one more subscription and ends it at once. That also mends an inbox, which a check of the beacon would not.

**What it costs.** Two short lines for each change of subscriptions.

**Test.** The two tests in `tests/transport/test_route.py` subscribe as the beacon crosses again. The race can't be forced, so `tests/transport/test_slow_brokers.py` checks that the second change is made.
