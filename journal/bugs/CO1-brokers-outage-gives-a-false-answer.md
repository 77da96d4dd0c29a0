# CO1, KN24: while the generators' brokers were away, the market cleared without them

Status: fixed

**Found by** an independent test of the core under faults, on real processes. KN24 came from a simulator's seed.

**How it showed.** The generators' cell had no broker for 41 s of a deadline of 63 s. The fresh price was 172 for a true 94, or the record gave a shortage that was not real.
Under a deadline below 60 s a frozen broker did the same to homes, and the judge excused that.

**Cause.** Grace ended at half of the time to the deadline, even while no broker worked. The cell then answered with no total, and the leader took any answer.

**Fix.** [No host ages while its route is unsound](../design/doubt.md), so such a cell does not answer, and the leader waits for it. The judge's excuse is gone,
and the simulator's brokers fail for up to 1.5 deadlines.

**Tests.** `test_the_generators_brokers_may_be_away_for_most_of_the_deadline_or_all`, and `test_nobody_ages_while_the_route_is_unsound`.
