"""A carrier's outage keeps a third of the homes away, and the board has lowered `min_share` for a while."""

import dataclasses

import numpy as np
import pytest

from hushgrid.fleet.fleet import LoweredShare
from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import outcomes, play_until, steady

HOMES = 48
AWAY = set(range(1, 17))
STALE, FRESH = "too_few_homes", "fresh"


def play(cells, **setup):
    market = steady(HOMES, 5)
    host = np.concatenate([np.zeros(len(market.roles) - HOMES, int), 1 + np.arange(HOMES)])
    fleet = {"min_share": 0.75, "lowered_share": LoweredShare(0.6, 1, 2)}
    if cells:
        host_cell = np.concatenate([[0], 1 + np.arange(HOMES) % cells]).astype(np.int32)
        fleet |= {"host_cell": host_cell, "cell_versions": (1,) * (1 + cells)}
    timetable = Timetable(60.0, EPOCH + 20, 45.0, 5)
    cluster = cluster_for(market, host=host, fleet=fleet, timetable=timetable, concentrators=cells, **setup)
    play_until(cluster, 10)
    for number in AWAY:
        cluster.kill(Peer("host", number), down_s=1e6)
    play_until(cluster, 330)
    return outcomes(cluster)


@pytest.mark.slow
@pytest.mark.parametrize("cells", [0, 2])
def test_the_market_clears_in_just_those_intervals(cells):
    played = play(cells)
    assert [status for status, _ in played] == [STALE, FRESH, FRESH, STALE, STALE]
    assert played[1][1] == played[2][1] == AWAY


@pytest.mark.slow
def test_the_auditor_ends_it_even_if_every_other_node_would_go_on():
    def prolonged(peer, membership):
        if peer.role != "auditor":
            membership.fleet = dataclasses.replace(membership.fleet, lowered_share=LoweredShare(0.6, 0, 99))
        return membership

    assert [status == FRESH for status, _ in play(2, membership=prolonged)] == [
        False,
        True,
        True,
        False,
        False,
    ]
