"""N213 and N214. Cell 0 has an aggregator, a farm with a generator and a few homes, and many more generators.

Generators are no cover, so the farm's homes have none once the aggregator is down.
"""

import numpy as np
import pytest

from hushgrid.market.bids import Row
from hushgrid.market.timetable import Timetable
from hushgrid_testbed.scenario.markets import Market
from hushgrid_testbed.simulator.machines import EPOCH
from tests.findings.simulated import outcomes, play_until
from tests.protocol.simulated.support import cluster_for

AGGREGATOR, FARM = 0, 1
GENERATORS = 60


def without_the_aggregator(farm_homes, intervals):
    """Cell 1 has 600 homes on five hosts. So three homes are 0.5% of the healthy."""
    generator_host = [FARM] + [2] * (GENERATORS - 1)
    home_host = np.repeat([AGGREGATOR, FARM, 3, 4, 5, 6, 7], [200, farm_homes, *[120] * 5])
    rows = [Row(agent, "unit", 0.0, -50.0, 20.0, 120.0) for agent in range(GENERATORS)]
    rows += [Row(GENERATORS + home, "base", 1.0, 1.0, 0.0, 0.0) for home in range(len(home_host))]
    cluster = cluster_for(
        Market(("generator",) * GENERATORS + ("home",) * len(home_host), [rows] * intervals),
        host=np.concatenate([generator_host, home_host]),
        fleet={"host_cell": np.array([0] * 3 + [1] * 5, np.int32), "cell_versions": (1, 1), "min_share": 0.5},
        timetable=Timetable(20.0, EPOCH + 15, 18.0, intervals),
    )
    play_until(cluster, 13)
    cluster.kill(cluster.hosts[AGGREGATOR], down_s=1e6)
    agents = np.flatnonzero(cluster.setup.fleet.host == AGGREGATOR).tolist()
    cluster.notes.append({"interval": 0, "until": intervals, "kind": "host_kill", "agents": agents})
    cluster.network.run_until(lambda: len(cluster.ledger.records) == intervals, 20 * (intervals + 1))
    return cluster


def test_the_market_clears_without_as_many_of_them_as_the_promise_allows():
    cluster = without_the_aggregator(farm_homes=3, intervals=1)
    assert outcomes(cluster) == [("fresh", {AGGREGATOR, FARM})]
    assert cluster.ledger.records[0].homes == 600


def test_but_not_without_more():
    (record,) = without_the_aggregator(farm_homes=4, intervals=1).ledger.records
    assert record.status == "stale" or record.homes >= 0.995 * 604


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N213, N214: nothing covers them in their cell")
@pytest.mark.parametrize("farm_homes", [1, 4])
def test_they_take_part_in_one_interval_of_three(farm_homes):
    records = without_the_aggregator(farm_homes, intervals=3).ledger.records
    assert any(record.status == "fresh" and record.homes == 600 + farm_homes for record in records)
