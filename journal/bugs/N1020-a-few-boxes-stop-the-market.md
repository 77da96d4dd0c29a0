# N1020: a few homes on their own hosts stopped a fleet of gateways

Status: fixed

**Found by.** An independent test of [the census](../design/kinds-of-home.md), before it was released.

**How it showed.** Beside 4,000 homes on gateways, 60 of 100 homes on their own hosts were killed. Every interval was then stale.

**Cause.** Only homes on their own hosts have a kind, so their outage looked like a choice of one kind.

**Fix.** A kind needs no larger share than all such homes have, and one of under a tenth of the fleet needs none.

**Test.** `beside_a_large_gateway` in `tests/privacy/test_kinds_of_home.py`.
