# J1: a new broker never joined its pair

Status: fixed

**Found by** an independent test of keys and the board's changes, on real processes.

**How it showed.** After `brokers --pair 0 B E`, or when a lone broker gained a second, the two stayed apart, and intervals were
lost.

**Cause.** NATS servers were named by their place in the pair, so the new one had the name of the one that ran. A lone one had no
port for a partner. Sites went by place too, so the one that stayed got the other's.

**Fix.** A server's name depends on its address, and so does its site. A lone one listens for a partner, on the next port if that
is free. One with a config from 0.3.0 must restart on its new folder to gain a partner.

**Test.** `tests/authority/test_changing_brokers.py`, and `test_a_broker_that_stays_keeps_its_site_in_either_order` in
`tests/authority/test_sites.py`.
