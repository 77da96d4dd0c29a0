"""Retiring a generator in mid-clearing does not cost the interval."""

import numpy as np
import pytest

from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Row
from hushgrid.market.timetable import Timetable
from hushgrid_testbed.scenario.markets import Market
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.support import cluster_for, leader_of, publishing
from tests.protocol.support import once_at, play_until

AGENTS = np.arange(63)
ROWS = [Row(agent, "unit", 0.0, -50.0, 40.0, 80.0) for agent in range(3)]
ROWS += [Row(agent, "base", 1.0, 1.0, 0.0, 0.0) for agent in range(3, 63)]
MARKET = Market(("generator",) * 3 + ("home",) * 60, [ROWS] * 2)
MOMENTS = (
    "Prepare", "AskStanding", "Begin", "AskCellSums", "HandIn", "Proofs", "Seals",
    "AskOpening", "Opening", "AskSealsShown", "AskCountersignature", "Countersignature",
)  # fmt: skip


@pytest.mark.parametrize("then", ["nothing", "the leader dies", "the auditor lags"])
@pytest.mark.parametrize("alone", [False, True], ids=["among homes", "on its own host"])
@pytest.mark.parametrize("moment", MOMENTS)
def test_the_interval_is_fresh_and_balances(monkeypatch, moment, alone, then):
    """An auditor that has the new directory refuses the old pass at once, which would hide the fault."""
    host = np.where(alone & (AGENTS == 1), 4, AGENTS % 4)
    setup = {"host": host, "coordinators": 2, "timetable": Timetable(60.0, EPOCH + 12, 50.0, 2)}
    cluster, publish = publishing(monkeypatch, lambda: cluster_for(MARKET, **setup))
    retired = []

    def retire():
        retired.append(moment)
        publish(active=AGENTS != 1)
        if then == "the leader dies":
            cluster.kill(leader_of(cluster), down_s=200)
        elif then == "the auditor lags":
            auditor = cluster.network.processes[Peer("auditor", 0)]
            object.__setattr__(auditor.node._membership, "fleet", cluster.setup.fleet)
            auditor.pause(2.0)  # meanwhile the hosts take up the new one

    once_at(cluster, f"sending {moment}", 0, retire)
    play_until(cluster, 40)
    assert retired
    if then == "the auditor lags":
        publish(active=AGENTS != 1)
    play_until(cluster, 130)
    first, second = cluster.ledger.records
    assert (first.status, first.homes, second.status, list(second.generators)) == (
        "fresh",
        60,
        "fresh",
        [0, 2],
    )
    assert sum(each.setpoint_kw.sum() for each in cluster.setpoints(0)) == pytest.approx(0, abs=1e-3)
