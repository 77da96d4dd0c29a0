# TC5: a concentrator that lost only large packets to its brokers kept its cell

Status: fixed

**Found by** an independent test of the core on real processes. The fresh price was 4% off.

**Cause.** Each connection wedged at its first large message, and the next login passed. Probes and small messages got through in between, so nothing showed a cut.

**Fix.** A node is cut off if new logins have replaced three silent connections within 25 s. On real processes the cell moved after 17 s, and the record had every home.
A cell that says it is held up now also moves after 45 s, whatever the deadline.

**What it costs.** A cell that rightly waits over 45 s for its hosts, while the others are quick, moves once in vain.

**Test.** `test_a_server_is_cut_off_if_each_new_connection_falls_silent` in `tests/transport/test_slow_brokers.py`.
