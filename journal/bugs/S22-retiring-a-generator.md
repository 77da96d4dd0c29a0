# S22: retiring a generator in mid-clearing cost the interval

Status: fixed

**How it showed.** At 567e67d, on real processes, a directory that retired a generator came just after the gate, and the interval was stale.

**Cause.** After the opening, the leader asked each generator for its setpoint, and a host no longer answered for one that had been retired.

**Fix.** [One exact set](../design/one-exact-set.md) had already cured it. A generator now hands in its sealed row during the pass, and nothing after the exact opening waits for a host.
A directory that comes before then starts the interval again. The first case now passes on real processes.

**Test.** `tests/protocol/simulated/test_retiring_a_generator.py` retires one at twelve moments of a clearing, among homes and on its own host, with and without the leader's death, and with an auditor that gets the directory last.

**Afterwards.** An independent check ran the test at 567e67d, where no interval was stale: the auditor had the new directory at once, and so had the interval started again. With the auditor last, 18 cases are stale there, and none is now.

**Cost.** None.
