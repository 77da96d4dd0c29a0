# K53: a concentrator that was cut off cost its cells an interval, and never got them back

Status: fixed

**Found by** a review of the runbook, which admitted both.

**Cause.** Cells were passed on only after an interval, and nothing ever undid that.

**Fix.** Since [hosts have grace](../design/grace.md), a cell that hears none moves within the interval. On real processes, with a concentrator cut off from
its brokers 3 s before a gate, the record came at 13 s with nobody left out.

After every twelfth interval the leader now brings such cells back, if 30 s are left before the preparation. One that hears no host for 10 s is passed
on again, before the gate. A concentrator that has lately given a false total gets none. A concentrator probes no broker while it has no cell,
so nothing but a try shows that it is mended. While it is not, its cells' hosts change sessions twice an hour.

**Not changed.** Cells beyond twice an even share sit out, so that they can't swamp the concentrators that are left.

**Test.** `test_it_gets_its_cell_back_once_it_is_mended_and_trying_that_costs_no_clearing_any_time`, and the one before it.
