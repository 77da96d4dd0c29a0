"""A carrier takes two fifths of the homes of every cell at a gate. No link is closed, and nobody acts."""

import numpy as np
import pytest

from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.market.traits import KINDS
from hushgrid.protocol.auditor import low_share
from hushgrid_testbed.check import evidence
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import clearing_s, health, outcomes, play_until, steady

HOMES, CELLS, PERIOD_S = 60, 2, 60.0
AWAY = {host for host in range(1, 1 + HOMES) if host % 5 < 2} | {2}


@pytest.fixture(autouse=True)
def a_small_fleet_has_two_intervals(monkeypatch):
    monkeypatch.setattr(low_share, "INTERVALS_BY_HOMES", {HOMES: 2})
    monkeypatch.setattr(evidence, "LOW_SHARE_INTERVALS", {HOMES: 2})


def town(intervals: int, auditors: int, cells: int = CELLS, period_s: float = PERIOD_S):
    market = steady(HOMES, intervals)
    host = np.concatenate([np.zeros(len(market.roles) - HOMES, int), 1 + np.arange(HOMES)])
    fleet = {
        "min_share": 0.75,
        "homes_with": tuple(dict.fromkeys(KINDS, 1).items()),
        "host_cell": np.concatenate([[0], 1 + np.arange(HOMES) % cells]).astype(np.int32),
        "cell_versions": (1,) * (1 + cells),
    }
    timetable = Timetable(period_s, EPOCH + 20, 50.0, intervals)
    return cluster_for(
        market, host=host, fleet=fleet, timetable=timetable, concentrators=2, auditors=auditors
    )


@pytest.mark.slow
@pytest.mark.parametrize("auditors", [1, 3])
def test_the_market_goes_on_for_as_long_as_is_allowed_though_the_auditor_restarts(auditors):
    cluster = town(5, auditors)
    play_until(cluster, 19.99 + PERIOD_S)
    for number in AWAY:
        cluster.network.processes[Peer("host", number)].pause(3 * PERIOD_S - 8)
    agents = np.flatnonzero(np.isin(cluster.setup.fleet.host, [*AWAY])).tolist()
    cluster.notes.append({"interval": 1, "kind": "host_pause", "agents": agents, "until": 3})
    for interval in 1, 2:
        play_until(cluster, 60 + interval * PERIOD_S)
        assert health(cluster).low_share.left == 2 - interval
        cluster.kill(Peer("auditor", interval % auditors), down_s=1.0)
    cluster.run()
    whole, thin = ("fresh", set()), ("fresh", AWAY)
    played = outcomes(cluster)
    assert played[:3] == [whole, thin, thin] and played[3][0] == "too_few_homes" and played[4] == whole
    usual_s, first_s, second_s = clearing_s(cluster)[:3]
    assert first_s < 25 and second_s < usual_s + 1
    assert audit(cluster) == []
    assert sum("min_share ask 45" in each for each in audit(cluster, has_counted_each_kind=False)) == 2
    evidence.LOW_SHARE_INTERVALS[HOMES] = 1
    assert sum("min_share ask 45" in each for each in audit(cluster)) == 1


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a small fleet has no low share")
def test_a_small_fleet_goes_on_too(monkeypatch):
    monkeypatch.undo()
    cluster = town(2, auditors=1)
    play_until(cluster, 19.99 + PERIOD_S)
    for number in AWAY:
        cluster.network.processes[Peer("host", number)].pause(3 * PERIOD_S)
    cluster.network.run_until(lambda: cluster.interval == 2, 3 * PERIOD_S)
    assert outcomes(cluster) == [("fresh", set()), ("fresh", AWAY)]


@pytest.mark.slow
def test_homes_whose_concentrator_has_died_are_waited_for_and_cost_no_interval_of_the_low_share():
    cluster = town(2, auditors=1)
    play_until(cluster, 19.9 + PERIOD_S)
    cluster.kill(Peer("concentrator", 0), down_s=1e6)
    cluster.run()
    assert outcomes(cluster) == [("fresh", set())] * 2
    assert health(cluster).low_share.left == 2


@pytest.mark.slow
def test_a_cell_that_has_lost_most_of_its_homes_waits_for_them_only_once():
    cluster, away = town(4, auditors=1, cells=3, period_s=20.0), set(range(1, 1 + HOMES, 3)[:12])
    play_until(cluster, 39.99)
    for number in away:
        cluster.network.processes[Peer("host", number)].pause(1000)
    cluster.network.run_until(lambda: cluster.interval == 4, 200)
    assert outcomes(cluster)[1:] == [("fresh", away)] * 3
    assert max(clearing_s(cluster)[2:]) < 1


@pytest.mark.slow
def test_a_cell_is_not_dropped_as_late_while_most_of_its_homes_fail_to_get_ready():
    cluster, away = town(2, auditors=1, cells=5, period_s=4.0), set(range(1, 1 + HOMES, 5)[:8])
    play_until(cluster, 21)
    for number in away:
        cluster.network.processes[Peer("host", number)].pause(1000)
    cluster.network.run_until(lambda: cluster.interval == 2, 200)
    assert outcomes(cluster)[1] == ("fresh", away)
