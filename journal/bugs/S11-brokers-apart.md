# S11: two brokers are up, and can't reach each other

Status: fixed

**How it showed.** Records were fresh without half the homes until someone stopped a broker, and the console blamed the hosts.

**Cause and fix.** A node asked only whether its broker was alive. It now listens for [the leader's beacon](../design/useless-brokers.md), and moves if that does not come.
That did not survive a route that comes and goes, since one beacon or frame in 15 s kept a host where it was. [H4](H4-closing-the-route.md) numbers the beacons,
and a host that misses one moves to the leader's broker.

**Test.** `tests/transport/test_brokers_apart.py` for a route that stays down, which passes on real processes. `tests/transport/test_route.py` for one that is
back in seconds, which failed before.

**What is left.** A gate that closes before the hosts have moved leaves out those on the far broker. A route that fails only between two beacons is not noticed.

**Cost.** One small message to each host every 5 s.
