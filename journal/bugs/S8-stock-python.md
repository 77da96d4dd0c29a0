# S8: no node started on Debian 12's own Python

Status: fixed

**How it showed.** On Python 3.11.2 every node stopped, blamed a good key, and renamed it `.damaged`. Debian 13's etcd, 3.5, was refused.

**Cause.** `set_ecdh_curve("X25519")` raises there, and its error was caught together with those of the key files. Only etcd 3.4 had been tried.

**Fix.** If that call fails, the system's choice of curve stands. A kept key is set aside only if the same code has just accepted the given one. etcd 3.5 is allowed.

**Tried.** Naming P-256, and founding an etcd cluster by its public interface alone, which loses confirmed records: see [stock-machine.md](../design/stock-machine.md).

**Test.** `tests/transport/test_loading_keys.py`, and `.ci/run` runs the demo on `/usr/bin/python3`.

**Cost.** None.
