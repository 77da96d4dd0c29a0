# KN79: a slow machine had the last cell in 36 of 60 intervals, and no cell moved

Status: fixed, but for a broker on that machine

**Found by** [the run of 400,000 homes](../design/where-the-time-goes.md).

**Cause.** That run's logs are gone, so these are from the code. The simulator shows the first two.

1. A cell moves only while the leader is idle, with half a period left. But a delivery waited up to 10 s for each host that had died since its bid, and there always is one.
   So with a period under 30 s or so, no cell ever moved. Nor did a cell go back to a concentrator that had returned.
2. A cell went only to a concentrator with fewer cells than most. That run had two of them, for 160 cells.
3. A concentrator was timed from the leader's request. Since [the rule of doubt](../design/doubt.md), that includes the cell's wait for missing hosts, which would have blamed healthy machines.

**Fix.** While a cell waits to move, the delivery stops waiting in time for that, if the hosts have then had 2 s. A cell may go to any concentrator that should be a fifth quicker with it added.
The time counts from the cell's plan. [The design](../design/a-lost-concentrator.md#slow-machines) has the options.

**Left.** A cell's homes stay at their broker, if that is on the slow machine too. With a period of 15 s, a cell moves only after a record that came within 5 s.

**Tests.** `tests/protocol/coordinator/test_slow_cells.py`, and in `tests/protocol/simulated/test_slow_concentrators.py`
`test_a_cell_moves_although_a_host_is_late_with_every_record_of_a_short_period`.
