"""N292. As in N213, a farm lacks cover. After the first opening another home loses its only neighbour."""

import numpy as np
import pytest

from hushgrid.market.bids import Row
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid_testbed.scenario.markets import Market
from hushgrid_testbed.simulator.machines import EPOCH
from tests.findings.simulated import play_until
from tests.protocol.simulated.support import cluster_for
from tests.protocol.simulated.test_cells import altering

GENERATORS = 60
HOMES_BY_HOST = [1000, 15, 0, *[600] * 5, 1, 1]
N292 = pytest.mark.xfail(strict=True, raises=AssertionError, reason="N292: each pass has its own allowance")


@pytest.mark.parametrize("killed_later", [0, pytest.param(1, marks=N292)])
def test_a_fresh_interval_of_two_openings_lacks_no_more_homes_than_the_promise_allows(killed_later):
    home_host = np.repeat(range(len(HOMES_BY_HOST)), HOMES_BY_HOST)
    rows = [Row(agent, "unit", 0.0, -100.0, 20.0, 120.0) for agent in range(GENERATORS)]
    for home in range(len(home_host)):
        rows.append(Row(GENERATORS + home, "base", 1.0, 1.0, 0.0, 0.0))
        rows.append(Row(GENERATORS + home, "battery", 1.0, -1.0, 30 + home / 100, 30.01 + home / 100))
    to_kill = [9] * killed_later

    def kill_at_the_first_opening(_, message):
        if isinstance(message, m.AskOpening) and to_kill:
            cluster.kill(cluster.hosts[to_kill.pop()], down_s=1e6)
        return message

    cells = np.repeat([0, 1, 2], [3, 5, 2]).astype(np.int32)
    cluster = cluster_for(
        Market(("generator",) * GENERATORS + ("home",) * len(home_host), [rows]),
        host=np.concatenate([[1] + [2] * (GENERATORS - 1), home_host]),
        fleet={"host_cell": cells, "cell_versions": (1, 1, 1), "min_share": 0.5},
        timetable=Timetable(300.0, EPOCH + 15, 240.0, 1),
        wrap=altering(kill_at_the_first_opening),
    )
    play_until(cluster, 13)
    cluster.kill(cluster.hosts[0], down_s=1e6)
    cluster.network.run_until(lambda: len(cluster.ledger.records) == 1, 400)
    (record,) = cluster.ledger.records
    assert record.status == "fresh"
    assert record.homes >= 0.995 * (sum(HOMES_BY_HOST[1:]) - killed_later)
