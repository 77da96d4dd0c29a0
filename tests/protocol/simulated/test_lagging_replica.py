"""A cell goes on once any replica has checked its proofs. The one that the leader asks may be behind."""

import pytest
from msgspec.structs import replace

from hushgrid.protocol import messages as m
from hushgrid_testbed.simulator.audit import audit
from tests.protocol.simulated.cells import FRESH, altering, cluster_of
from tests.protocol.support import clearing_s, outcomes

LAGGING_CELL = 2


@pytest.mark.parametrize(("lag_s", "asked_again"), [(0.3, set()), (1.2, {LAGGING_CELL})])
def test_it_gets_a_moment_and_then_only_that_cell_is_asked_again(lag_s, asked_again):
    turns, lagged_at = {}, []

    def behind(_, message):
        if isinstance(message, m.Orders):
            for cell in (cell for cell, each in message.requests.items() if isinstance(each, m.Sum)):
                turns.setdefault(cell, set()).add(message.turn)
        if isinstance(message, m.CellSums) and LAGGING_CELL in message.cells:
            lagged_at.append(cluster.network.now)
            if lagged_at[-1] < lagged_at[0] + lag_s:
                return replace(message, cells={c: it for c, it in message.cells.items() if c != LAGGING_CELL})
        return message

    cluster = cluster_of(1, wrap=altering(behind))
    cluster.run()
    assert audit(cluster) == [] and outcomes(cluster) == [FRESH]
    assert {cell for cell, own in turns.items() if len(own) > 1} == asked_again and len(turns) == 3
    assert lag_s < clearing_s(cluster)[0] < lag_s + 0.5
