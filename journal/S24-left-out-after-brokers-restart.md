# S24: a healthy host was left out after all brokers restarted

Status: fixed, for hosts of several homes.

**How it showed.** `test_brokers.py`, `[all restarted]`, failed once in 50 runs on a busy machine: a host of 39 agents was missing from the last interval.

**Cause.** Its log shows that it learnt of its broker's death 6.9 s after the other hosts, from the reset that answered its own ping. No reset had reached it before; we don't know why, but none comes from a machine that loses power either.
A host of several homes pings a second after it sends. But whatever it hears puts that off, and this one had then only to wait for its neighbours. So it sat on a dead connection until the beacon was overdue.

**Fix.** For 10 s after it has spoken, such a host pings after every second of quiet. It then leaves a restarted broker in about a second, and a silent one in four.

**Test.** `test_a_host_of_many_homes_that_awaits_its_neighbours_soon_leaves_a_broker_that_died_in_silence`, in `tests/transport/test_idle_traffic.py`. The first test is unchanged.

**Cost.** About ten pings an interval from each such host. A host of one home sends none, as before, so a broker that dies in silence can cost it that interval.
