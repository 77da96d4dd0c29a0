"""Cell 0 has an aggregator, a farm with a generator and a few homes, and many more generators.

Generators are no cover, so a farm's only home has none once the aggregator is down.
The authority now moves such a farm to another cell.
"""

import numpy as np
import pytest

from hushgrid.fleet.directory.flat import FlatDirectory
from hushgrid.market.bids import Row
from hushgrid.market.timetable import Timetable
from hushgrid_testbed.cluster.cells import divide
from hushgrid_testbed.scenario.markets import Market
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.cluster import make_fleet
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import outcomes, play_until

AGGREGATOR, FARM = 0, 1
GENERATORS = 60


def without_the_aggregator(farm_homes, intervals, host_cell=(0, 0, 0, 1, 1, 1, 1, 1), homes_each=120):
    """Cell 1 has five hosts, each with so many homes."""
    generator_host = [FARM] + [2] * (GENERATORS - 1)
    home_host = np.repeat([AGGREGATOR, FARM, 3, 4, 5, 6, 7], [100, farm_homes, *[homes_each] * 5])
    rows = [Row(agent, "unit", 0.0, -50.0, 20.0, 120.0) for agent in range(GENERATORS)]
    rows += [Row(GENERATORS + home, "base", 1.0, 1.0, 0.0, 0.0) for home in range(len(home_host))]
    cluster = cluster_for(
        Market(("generator",) * GENERATORS + ("home",) * len(home_host), [rows] * intervals),
        host=np.concatenate([generator_host, home_host]),
        fleet={"host_cell": np.array(host_cell, np.int32), "cell_versions": (1, 1), "min_share": 0.5},
        timetable=Timetable(20.0, EPOCH + 15, 18.0, intervals),
    )
    play_until(cluster, 13)
    cluster.kill(cluster.hosts[AGGREGATOR], down_s=1e6)
    agents = np.flatnonzero(cluster.setup.fleet.host == AGGREGATOR).tolist()
    cluster.notes.append({"interval": 0, "until": intervals, "kind": "host_kill", "agents": agents})
    cluster.network.run_until(lambda: len(cluster.ledger.records) == intervals, 20 * (intervals + 1))
    return cluster


def cells_by_the_authority(farm_homes):
    """When it next signs a directory for the same hosts, with an aggregator that is large by its rule."""
    host = np.repeat([FARM, 2, AGGREGATOR, FARM, 3, 4, 5, 6, 7], [1, 59, 500, farm_homes, *[120] * 5])
    fleet = make_fleet(np.arange(len(host)) < GENERATORS, host, 0.0, 1.0)
    directory = FlatDirectory(fleet, ("",) * fleet.hosts, (), (), cell_hosts=4)
    return divide(directory, np.random.default_rng(0)).fleet.host_cell.clip(0, 1)  # the story has two cells


def test_the_market_clears_without_as_many_of_them_as_the_promise_allows():
    cluster = without_the_aggregator(farm_homes=1, intervals=1, homes_each=40)
    assert outcomes(cluster) == [("fresh", {AGGREGATOR, FARM})]
    assert cluster.ledger.records[0].homes == 200


@pytest.mark.slow
def test_but_not_without_more():
    (record,) = without_the_aggregator(farm_homes=1, intervals=1, homes_each=39).ledger.records
    assert record.status == "stale" or record.homes >= 0.995 * 196


@pytest.mark.slow
@pytest.mark.parametrize("farm_homes", [1, 4])
def test_they_take_part_in_one_interval_of_three(farm_homes):
    cluster = without_the_aggregator(farm_homes, 3, cells_by_the_authority(farm_homes))
    records = cluster.ledger.records
    assert [(record.status, record.homes) for record in records] == [("fresh", 600 + farm_homes)] * 3
    assert all(len(record.generators) == GENERATORS for record in records)
    play_until(cluster, 75)
    assert audit(cluster) == []


def test_each_generator_gets_its_own_line_whichever_cell_it_is_in():
    rows = [Row(agent, "unit", 0.0, -20.0 * (agent + 1), 20.0, 120.0) for agent in range(3)]
    rows += [Row(3 + home, "base", 1.0, 1.0, 0.0, 0.0) for home in range(60)]
    cluster = cluster_for(
        Market(("generator",) * 3 + ("home",) * 60, [rows]),
        host=np.concatenate([[2, 0, 1], 1 + np.arange(60) % 10]),
        fleet={"host_cell": np.array([0] + [1, 2] * 5, np.int32), "cell_versions": (1, 1, 1)},
    )
    cluster.run()
    assert cluster.ledger.records[0].generators == pytest.approx({0: -10, 1: -20, 2: -30}, abs=0.01)
    assert audit(cluster) == []


def test_homes_that_are_enough_to_cover_each_other_stay_in_cell_0_and_take_part():
    assert cells_by_the_authority(299)[FARM] == 1
    (record,) = without_the_aggregator(300, 1, host_cell := cells_by_the_authority(300)).ledger.records
    assert (host_cell[FARM], record.status, record.homes) == (0, "fresh", 900)
