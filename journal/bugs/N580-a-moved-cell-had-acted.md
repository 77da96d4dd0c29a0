# N580: when a cell moved at a gate, the record said that its homes had not acted

Status: fixed

**How it showed.** An independent tester found it on real processes. One of two concentrators was stopped at a gate, and 9 records of 9 listed the homes of its cells in `not_acted`. All had confirmed an interval before. A restart of the coordinator did the same once in 9.

**Cause.** A concentrator reports a cell's health once a second, and that says who has acted. Its first report on a new cell comes before any host has greeted it. The leader put that over the last true one, and wrote the record before the next came.

**Fix.** The leader keeps what it was told before a cell moved. And a cell sends its health at once when it has waited for its hosts at a gate, and with its total. The tester's script then found no false list in 9 restarts of a concentrator, or in 9 of the coordinator.

**Test.** `tests/protocol/simulated/test_who_acted.py`. Each half of the fix has a case that fails without it.

**Cost.** One more report of health for each cell at a gate, and one for each pass.

An independent attack stopped a home before it acted, before and after its cell moved. It was listed each time, and the test has those cases. The tester's script was clean again in 9 restarts of a concentrator. An altered concentrator got past the fix: [N660](N660-a-concentrator-spoke-ahead.md).
