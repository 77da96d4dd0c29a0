"""An agent that its host has seen retired before the leader has takes part with its own bid."""

import dataclasses

import numpy as np
import pytest

from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Row
from hushgrid.market.timetable import Timetable
from hushgrid_testbed.scenario.markets import Market
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import play_until

AGENTS = np.arange(62)
ROWS = [Row(0, "unit", 0.0, -100.0, 50.0, 50.0), Row(1, "unit", 0.0, -100.0, 300.0, 300.0)]
ROWS += [Row(agent, "base", 1.0, 1.0, 0.0, 0.0) for agent in range(2, 62)]
MARKET = Market(("generator",) * 2 + ("home",) * 60, [ROWS] * 2)


@pytest.mark.parametrize("retired", [0, 8], ids=["a generator", "a home"])
def test_it_takes_part_with_its_own_bid(retired):
    cluster = cluster_for(MARKET, host=AGENTS % 4, timetable=Timetable(60.0, EPOCH + 12, 50.0, 2))
    play_until(cluster, 40)
    membership = cluster.network.processes[Peer("host", 0)].node._membership
    newer = dataclasses.replace(cluster.setup.fleet, version=2, active=retired != AGENTS)
    object.__setattr__(membership, "fleet", newer)
    play_until(cluster, 130)
    record = cluster.ledger.records[1]
    assert (record.status, record.homes) == ("fresh", 60)
    assert record.generators == pytest.approx({0: -60, 1: 0}, abs=1e-3)
    told = cluster.setpoints(1)
    assert any(retired in each.agent for each in told)
    assert sum(each.setpoint_kw.sum() for each in told) == pytest.approx(0, abs=1e-3)


@pytest.mark.parametrize("retired", [4, 6], ids=["cell 0", "cell 1"])
def test_also_in_a_fleet_of_cells(retired):
    cells = {"host_cell": np.array([0, 0, 1, 1], np.int32), "cell_versions": (1, 1)}
    cluster = cluster_for(
        MARKET, host=AGENTS % 4, fleet=cells, timetable=Timetable(60.0, EPOCH + 12, 50.0, 2)
    )
    play_until(cluster, 40)
    membership = cluster.network.processes[Peer("host", retired % 4)].node._membership
    newer = dataclasses.replace(
        cluster.setup.fleet, version=2, cell_versions=(2, 2), active=retired != AGENTS
    )
    object.__setattr__(membership, "fleet", newer.cell(retired % 4 // 2))
    play_until(cluster, 130)
    record = cluster.ledger.records[1]
    assert (record.status, record.homes) == ("fresh", 60)
    assert record.homes_kw == pytest.approx(60, abs=1e-3)
    assert any(retired in each.agent for each in cluster.setpoints(1))
