# N17: hosts that stalled for half a minute cost the interval, though minutes were left

Status: fixed

**How it showed.** On overloaded cores, a flood left the one process that plays all of a test's homes far behind. Three passes heard too few, and the leader then waited 224 s for its deadline without trying again.
In the simulator, half of the hosts paused for 30 s, and the interval was stale with `too_few_homes`.

**Cause.** Stalled hosts got three tries in a row. After that the leader waited only for a host to connect anew, which one that has merely stalled never does.

**Fix.** Three more tries, after 4, 8 and 16 s, so far as the deadline allows.

**Test.** `tests/findings/test_n17_a_short_stall.py`. Pauses of 30 and 45 s failed before.
Two older tests had a host that is 2 s slow make the fleet too small. A later try now clears with that host, so they assert that nobody is then left out, and show the refusal with one that is 8 s slow.

**Cost.** If the hosts stay stalled, the stale record comes up to a minute later. A longer stall still costs the interval, since its end can't be awaited for ever without holding up the next.

An independent attack swept stalls of 8 to 120 s in the simulator, with and without cells, a dead host and a short deadline. With a dead host, a stall of 120 s still left the leader idle until its deadline of 240 s.
While it waits for such a host it now goes on trying, after pauses that double (`dead_host_anyway`, which failed before).
