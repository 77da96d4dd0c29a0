# W11: `hushgrid check` passed a market that did nothing

Status: fixed

**How it showed.** At 567e67d it passed a run in which no device ever acted, and one in which every interval was needlessly stale. A broker's outage excused a host for as long as that host's own log said.

**Cause.** The judge allowed any stale row or record, and took excuses from the nodes.

**Fix.** A stale interval, and a participant that did not act, each need a fault that was injected and could have caused it. No node's log can make an excuse longer. [The promises](../../docs/promises.md#checking-a-run) list the causes.

**Test.** `tests/testbed/check/test_causes.py` has all three cases, the first two through the command itself.

**Cost.** A run whose deadline is too short for the machine now fails.
