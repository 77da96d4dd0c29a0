# N610: in a fleet of cells, an agent that its host saw retired first still bid zero

Status: fixed

**How it showed.** An independent tester found it on real processes, with no fault. A cheap generator was retired, and its host got the directory before the leader. Records were then fresh at a price of 300, where its offer gave 50.

**Cause.** The fix of [N122](N122-retired-at-the-host-first.md) looked up the whole fleet's numbers in the cell's own table, and so read another agent's flag.

**Fix.** It goes by the agents' numbers. The tester's records then had a price of 50 until the leader had the directory.

**Test.** `test_n610_*` in `tests/protocol/simulated/test_retired_agents.py`, which failed before.

**Cost.** None.

**Attacked** by an independent tester, who saw its test fail without the fix. In 86 intervals of random enrolments, retirements and ratings on real processes, in cells, every record agreed with the setpoints. Reading found no other such look-up in the host.
