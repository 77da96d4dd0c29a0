# FD3. A closed connection was taken for a death

Status: fixed

**Found by** an independent test of the faster waits, on real processes, at dd145c51. No release had it.

**How it showed.** 48 of 5,000 homes lost their lines for 6 s, and half of those connections were reset. The price was fresh, and 3.4% low. With no resets it was right.

**Cause.** Homes whose connections had closed had an allowance of 0.5% beside that of the silent. But a router can close the connection of a healthy home whose line is down.

**Fix.** There is one allowance. A closed connection only dates a home's silence. [The design](../design/doubts-of-the-fleet.md) says what that costs.

**Test.** `test_an_outage_that_resets_some_connections_is_waited_for_like_one_that_resets_none`.
