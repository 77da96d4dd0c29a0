"""A home that acted in a peak event is paid once it can say so, and one that did not act never is."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.authority.accounts import Home, Member
from hushgrid.authority.settlement import attendance
from hushgrid.fleet.names import Peer
from hushgrid.market.connection import Terms
from hushgrid.market.controls import Order, Posted
from hushgrid.market.events import Call, Programme
from hushgrid.market.outlook import HOUR
from hushgrid.protocol import messages as m
from hushgrid.services.host.host import Host
from hushgrid.services.host.last_told import LastTold
from hushgrid.system.calendar import Month
from hushgrid_testbed.faults import injection
from hushgrid_testbed.scenario.grid import Grid
from hushgrid_testbed.simulator.audit import audit
from tests.protocol.simulated.cells import PERIOD_S, altering, cluster_of
from tests.protocol.support import play_until

pytestmark = pytest.mark.slow

INTERVALS = 6
HOME = Peer("host", 1)
LEADER = Peer("coordinator", 0)


def post(cluster):
    order = Order("ana", 1.0, call=Call(0, HOUR, 500.0, 500.0))
    cluster.ledger.notices["grid"] = Posted((order,)).to_bytes()


def in_an_event(fails="after acting", homes_hit=(HOME,), **setup):
    """The home's line fails at that moment of interval 1, and is back after record 2."""
    grid = Grid(Terms(1000.0, 1000.0, 1000.0), np.full(INTERVALS, 60.0), np.zeros(INTERVALS))
    cluster = cluster_of(INTERVALS, grid=grid, **setup)
    object.__setattr__(cluster.setup.fleet, "programme", Programme(400.0, 1))
    post(cluster)

    def cut_off(peer, moment):
        if moment == fails and cluster.interval == (1 if peer == LEADER else 2):
            hit = [home for home in homes_hit if peer in (home, LEADER)]
            paths = [
                path for home in hit for other in cluster.nodes for path in ((home, other), (other, home))
            ]
            cluster.network.cut(paths, 1.5 * PERIOD_S)

    cluster.on_moment = cut_off
    return cluster


def paid_for(cluster):
    """Returns whether `settle` pays the home for interval 1. The next record must have named it."""
    play_until(cluster, INTERVALS * PERIOD_S)
    records, (agent,) = cluster.ledger.records, cluster.setup.fleet.agents_of(HOME.number).tolist()
    assert records[1].event and agent in records[2].not_acted
    member, at = Member(None, (Home(agent, HOME.number, True, 0, 0),), 0, False), records[1].gate_closed_at
    return attendance([member], [records], Month(at, math.nextafter(at, math.inf))).delivered.tolist() == [1]


def with_health(change):
    """Has each concentrator send `change(health)`."""

    def altered(state):
        return replace(state, health=state.health and change(state.health))

    def alter(_, said):
        is_states = isinstance(said, m.CellStates)
        return (
            replace(said, cells={n: altered(each) for n, each in said.cells.items()}) if is_states else said
        )

    return altering(alter)


@pytest.mark.parametrize("concentrators", [0, 2])
def test_a_home_whose_line_fails_between_its_act_and_its_word_is_paid_and_credited_once(concentrators):
    cluster = in_an_event(concentrators=concentrators)
    assert paid_for(cluster)
    assert [each for each in audit(cluster) if "interval 2: 1 of the 24 homes" not in each] == []
    assert sum(len(record.late_acts) for record in cluster.ledger.records) == 1


def test_one_that_got_the_record_too_late_is_not():
    assert not paid_for(in_an_event(fails="before appending"))


def test_its_claim_waits_for_its_turn_and_outlasts_restarts(monkeypatch):
    cluster = in_an_event()
    with monkeypatch.context() as patch:
        patch.setattr(
            "hushgrid.protocol.coordinator.late_receipts.LateReceipts.for_the_record", lambda *_: ()
        )
        play_until(cluster, 3.5 * PERIOD_S)
    assert not any(record.late_acts for record in cluster.ledger.records)
    for peer in HOME, LEADER:
        cluster.kill(peer, down_s=2)
    assert paid_for(cluster)


NO_ROOM = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a record has room for 1,024 runs")


@pytest.mark.parametrize("runs_a_receipt", [3, pytest.param(2, marks=NO_ROOM)])
def test_homes_that_are_back_from_an_outage_are_credited_by_one_record(monkeypatch, runs_a_receipt):
    """Every other home's line fails. A record's room is scaled down with the fleet."""
    monkeypatch.setattr("hushgrid.protocol.coordinator.late_receipts.MOST_LATE_BOUNDS", 2 * runs_a_receipt)
    cluster = in_an_event(homes_hit=[Peer("host", number) for number in range(1, 24, 2)])
    cluster.network.run_until(lambda: cluster.interval > 3, INTERVALS * PERIOD_S)
    named, late = cluster.ledger.records[2].not_acted.tolist(), cluster.ledger.records[3].late_acts
    assert len(named) == 12 and [agent for each in late for agent in each.bounds[::2]] == named


def test_a_concentrator_cannot_make_a_late_receipt_up():
    def forge(health):
        agents = cluster.setup.fleet.agents_of(HOME.number).astype(np.int32).tobytes()
        return replace(
            health, late=tuple(m.Late(each.hash, agents, b"12345678") for each in cluster.ledger.records[1:2])
        )

    cluster = in_an_event(fails="before appending", wrap=with_health(forge))
    assert not paid_for(cluster)


def test_receipts_that_a_concentrator_withholds_count_once_it_is_replaced():
    def withhold(health):
        return replace(health, receipts=m.Receipts(), late=()) if 2 <= health.next_interval <= 3 else health

    assert paid_for(in_an_event(fails=None, wrap=with_health(withhold)))


CANNOT_TELL = pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows that it had acted")


@pytest.mark.parametrize("down_s", [0.9 * PERIOD_S, 2 * PERIOD_S])
@pytest.mark.parametrize(
    ("dies", "sources"),
    [
        ("after acting", "note and file"),
        ("after acting", "file"),
        pytest.param("after acting", "note", marks=CANNOT_TELL),
        ("before acting", "note and file"),
        ("before acting", "note"),
    ],
)
def test_a_host_that_dies_before_its_save_is_paid_if_it_acted(monkeypatch, tmp_path, dies, sources, down_s):
    def read_the_file():
        own = [act.setpoints for act in acts if act.host == HOME.number]
        return own[-1] if own and "file" in sources else None

    def host(world, number, *rest, **more):
        last_told = LastTold(tmp_path / "note" if "note" in sources else None, read_the_file)
        return Host(world, number, *rest, last_told=last_told if number == HOME.number else None, **more)

    def kill(peer, moment):
        if (peer, moment, cluster.interval) == (HOME, dies, 2):
            cut_off(peer, "after acting")
            cluster.on_moment = lambda *_: None
            acts.extend(cluster.acts)
            cluster.kill(HOME, down_s)

    acts = []
    monkeypatch.setattr(injection, "Host", host)
    cluster = in_an_event()
    cut_off, cluster.on_moment = cluster.on_moment, kill
    assert paid_for(cluster) == (dies == "after acting")


@pytest.mark.parametrize("dies", ["after acting", "before acting"])
def test_so_is_one_that_dies_again_after_a_hold_has_replaced_its_note_and_its_file(
    monkeypatch, tmp_path, dies
):
    def own_acts():
        return [act.setpoints for act in cluster.acts if act.host == HOME.number] if killed else []

    def host(world, number, *rest, **more):
        last_told = LastTold(tmp_path / "note", lambda: next(reversed(own_acts()), None))
        return Host(world, number, *rest, last_told=last_told if number == HOME.number else None, **more)

    def kill(peer, moment):
        if (peer, moment, cluster.interval) == (HOME, dies, 2) and not killed:
            killed.append(peer)
            cluster.network.cut(
                [path for other in cluster.nodes for path in ((HOME, other), (other, HOME))], 2.2 * PERIOD_S
            )
            cluster.kill(HOME, 1.0)

    killed = []
    monkeypatch.setattr(injection, "Host", host)
    cluster = in_an_event()
    cluster.on_moment = kill
    cluster.network.run_until(lambda: own_acts() and own_acts()[-1].interval == 2, INTERVALS * PERIOD_S)
    play_until(cluster, cluster.network.now + 1)
    assert own_acts()[-1].hash is None
    cluster.kill(HOME, 1.0)
    assert paid_for(cluster) == (dies == "after acting")
