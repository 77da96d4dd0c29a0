# T9: any cut in a campaign could stop etcd, on a machine with many sockets

Status: fixed. The testbed was at fault.

- **Found by:** repeated runs of the tests under load. `test_real_processes_on_etcd` cut the leader from some hosts, and no record came for 360 s.
- **Cause:** once any cut is in force, the relay in front of each member's Raft port finds out who is calling. It read `/proc/net/tcp` for that, once
  for each connection, and held the connection's bytes meanwhile. The machine had 137,000 sockets, so one reading took 2 s of CPU. Raft timed out,
  dialled again, and so caused more readings. The members lost their quorum within 2 s of the cut, and never kept one again.
- **Fix:** the relay asks the kernel for that one socket, by `sock_diag`. With as many sockets on the machine, the test then passed in 31 s.
- **Elsewhere:** `test_blackout.py`'s `[no quorum]` also makes a cut on etcd, so this may be a part of [T4](T4-starved-etcd-runs.md). That was not shown.
- **Test:** `tests/testbed/chaos/test_relay.py`.
