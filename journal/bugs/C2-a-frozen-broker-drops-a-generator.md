# C2: one frozen broker of two dropped a healthy generator

Status: fixed

**Found by** an independent test of the core under faults, on real processes.

**How it showed.** A broker froze just after a gate. At 7 s of a deadline of 240, the record said `shortage`, or with a grid connection
a fresh price of 17,500 in place of 75. The generator was at the other broker 3 s later. Hosts of one home were dropped likewise.

**Cause.** A host's patience was 0.4 to 5 s, and had nothing to do with the 11 s in which it leaves a frozen broker, or the 20 s for
one that is cut off. Only a crowd was waited for.

**Fix.** [Grace](../design/grace.md): a cell calls no host absent until probes show that the brokers were sound, or their hosts can
have moved. A silent generator is waited for that long in any case, once. It also leaves a frozen broker in 4 s.

**Tests.** `tests/protocol/timing/test_servers_away.py`, and `tests/transport/test_route_check.py` on real processes.
