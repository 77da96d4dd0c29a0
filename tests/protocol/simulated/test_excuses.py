"""The nemesis and the judge excuse what a fault really cost, and no more."""

import numpy as np
import pytest

from hushgrid.consensus import cover
from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Row
from hushgrid.market.timetable import Timetable
from hushgrid_testbed.faults.misdeeds import misbehaving
from hushgrid_testbed.scenario.markets import Market
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.simulator.nemesis import Nemesis
from tests.protocol.simulated.support import cluster_for
from tests.protocol.street import Street
from tests.protocol.support import LEADER, once_at, outcomes, play_until, steady


def under_a_nemesis(intervals):
    """Gates close at 1 s, 41 s and so on."""
    cluster = cluster_for(steady(40, intervals), timetable=Timetable(40.0, EPOCH + 1, 39.0, intervals))
    return cluster, Nemesis(cluster), cluster.hosts[3]


def struck(nemesis):
    return [blow.kind for blow in nemesis.blows if blow.has_struck()]


def start_by_a_wrong_clock(nemesis, host, down_s):
    """Its clock is set right 14 s later."""

    def jump_clock(peer, seconds):
        return nemesis.jump_clock(peer, seconds, by_s=-30)

    nemesis.deal(jump_clock, host, 14.0)
    nemesis.deal(nemesis.kill, host, down_s)


def test_a_blow_that_nothing_met_excuses_nothing():
    cluster, nemesis, host = under_a_nemesis(2)
    play_until(cluster, 20)
    nemesis.deal(nemesis.fill_disk, host, 5.0)
    nemesis.deal(nemesis.lose_answers, LEADER, 25.0)
    cluster.run()
    nemesis.withdraw_idle_excuses()
    assert (struck(nemesis), [note["kind"] for note in cluster.notes]) == (["lose_answers"], ["answers_lost"])


def test_a_host_that_is_down_at_a_gate_is_excused_although_the_ledger_is_behind():
    cluster, nemesis, host = under_a_nemesis(3)
    play_until(cluster, 30)
    nemesis.deal(nemesis.lose_quorum, LEADER, 70.0)
    play_until(cluster, 80)
    assert cluster.interval == 1
    nemesis.deal(nemesis.kill, host, 4.0)
    cluster.run()
    assert struck(nemesis) == ["lose_quorum", "kill"]
    assert (outcomes(cluster)[2], audit(cluster)) == (("fresh", {3}), [])


@pytest.mark.parametrize("leader_dies_at", [None, 40, 23])
def test_a_host_that_started_by_a_wrong_clock_needs_no_excuse_even_with_no_leader(leader_dies_at):
    """Its clock is set at 37 s."""
    cluster, nemesis, host = under_a_nemesis(3)
    play_until(cluster, 23)
    start_by_a_wrong_clock(nemesis, host, 1.5)
    if leader_dies_at:
        play_until(cluster, leader_dies_at)
        nemesis.deal(nemesis.kill, LEADER, 48.0 - leader_dies_at)
    cluster.run()
    assert struck(nemesis) == ["jump_clock", *["kill"] * (1 + bool(leader_dies_at))]
    assert (outcomes(cluster)[1:], audit(cluster)) == ([("fresh", set())] * 2, [])


def test_nor_if_the_ledger_is_away_for_two_gates():
    cluster, nemesis, host = under_a_nemesis(4)
    play_until(cluster, 23)
    nemesis.deal(nemesis.lose_quorum, LEADER, 72.0)
    start_by_a_wrong_clock(nemesis, host, 9.0)
    cluster.run()
    assert struck(nemesis) == ["lose_quorum", "jump_clock", "kill"]
    assert (outcomes(cluster)[2:], audit(cluster)) == ([("fresh", set())] * 2, [])


def a_cell_loses_one_home_and_then_the_other_four(down_s, before_it_prepares=lambda: None):
    """The first is hit just after gate 1, and has an excuse in interval 2 however soon it is back."""
    market = steady(30, 3)
    homes = np.array(market.roles) != "generator"
    cluster = cluster_for(
        market,
        host=np.cumsum(homes) * homes,
        fleet={"host_cell": np.array([0] + [1] * 5 + [2] * 25, np.int32), "cell_versions": (1, 1, 1)},
        timetable=Timetable(40.0, EPOCH + 1, 39.0, 3),
    )
    nemesis = Nemesis(cluster)
    play_until(cluster, 41.01)
    nemesis.deal(nemesis.kill, cluster.hosts[1], down_s)
    play_until(cluster, 65)
    before_it_prepares()
    play_until(cluster, 75)
    for host in cluster.hosts[2:6]:
        nemesis.deal(nemesis.kill, host, 44.0)
    cluster.run()
    assert struck(nemesis) == ["kill"] * 5
    assert [note["interval"] for note in cluster.notes] == [1, 2, 2, 2, 2] and cluster.notes[0]["until"] >= 2
    return cluster


@pytest.mark.slow
def test_a_home_that_is_back_before_the_gate_can_be_the_cause_of_too_little_cover():
    cluster = a_cell_loses_one_home_and_then_the_other_four(down_s=10.0)
    assert (cluster.ledger.records[2].reason, audit(cluster)) == ("too_little_cover", [])


@pytest.mark.slow
def test_one_that_is_still_down_cannot(monkeypatch):
    assert a_cell_loses_one_home_and_then_the_other_four(down_s=78.0).ledger.records[2].status == "fresh"
    cluster = a_cell_loses_one_home_and_then_the_other_four(
        78.0,
        lambda: monkeypatch.setattr(cover.Cover, "needed", lambda _, homes, host=None: 13 * (homes == 1)),
    )
    assert cluster.ledger.records[2].reason == "too_little_cover"
    assert any("interval 2" in finding and "no fault to explain it" in finding for finding in audit(cluster))


@pytest.mark.parametrize(("down", "reason"), [((2, 4), "too_little_cover"), ((2,), None)])
def test_so_can_one_that_ignores_echoes_and_is_the_last_of_its_cell(down, reason):
    """Hosts 2, 4 and 6 are a cell. No price is right without a home that bids, and none can hide the last."""
    street = Street("cells", homes=6, deadline_s=15.0, wrap=misbehaving(Peer("host", 6), "never_echoes"))
    cluster = street.cluster
    cluster.notes.append({"interval": 0, "kind": "misbehaving", "agents": [6]})
    cluster.notes.append({"interval": 0, "kind": "host_kill", "agents": [*down]})
    for host in down:
        cluster.kill(Peer("host", host), 1e6)
    play_until(cluster, 19)
    assert (cluster.ledger.records[0].reason, audit(cluster)) == (reason, [])


def test_a_generator_that_keeps_its_hold_after_late_records_is_not_blamed():
    """It is told -1,140 kW. Record 1, which gives it none, comes three intervals late.

    Meanwhile its limits fall to between -8 and -2 kW. It holds -8, and its journal must say so.
    """

    def rows(load_kw, *limits_kw):
        loads = [Row(home, "base", load_kw / 4, load_kw / 4, 0, 0) for home in range(2, 6)]
        return [
            Row(0, "unit", 0, -100, 30, 40),
            *(Row(1, "unit", *each, 10, 20) for each in limits_kw),
            *loads,
        ]

    intervals = [rows(1140, (0, -2000)), rows(4), rows(4, (-2, -8)), rows(4), *[rows(4, (0, -2000))] * 2]
    market = Market(("generator",) * 2 + ("home",) * 4, intervals)
    cluster = cluster_for(market, hosts=3, timetable=Timetable(20.0, EPOCH + 3, 15.0, 6))
    nemesis = Nemesis(cluster)
    watch = cluster.on_moment

    def pause():
        cluster.on_moment = watch
        nemesis.deal(nemesis.pause, LEADER, 78.0)

    once_at(cluster, "before appending", 1, pause)
    cluster.run()
    assert (struck(nemesis), audit(cluster)) == (["pause"], [])
