"""Passes in which healthy homes lack neighbours, or which lack much of the fleet."""

import dataclasses

import numpy as np
import pytest

from hushgrid.consensus import cover
from hushgrid.fleet.graph import draw_edges
from hushgrid.market.controls import Order, Posted
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.simulator import campaign
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.campaign import Nemesis, play
from hushgrid_testbed.simulator.cluster import Cluster
from hushgrid_testbed.simulator.grid import with_grid
from hushgrid_testbed.simulator.machines import EPOCH
from tests.findings.simulated import LEADER, outcomes, play_until, sending_through, steady
from tests.protocol.simulated.support import cluster_for


@pytest.mark.parametrize("seed", range(3))
def test_a_home_whose_neighbours_have_all_crashed_on_live_hosts_takes_part(seed):
    cluster = cluster_for(steady(100, 1), seed=seed)
    fleet, home = cluster.setup.fleet, 50
    edges = draw_edges(fleet)
    neighbours = np.union1d(edges.src[edges.dst == home], edges.dst[edges.src == home])
    crashed = neighbours[fleet.homes[neighbours]]
    for host in cluster.hosts:
        cluster.network.processes[host].node.device.lose(crashed)
    cluster.run()
    (record,) = cluster.ledger.records
    assert (record.status, record.left_out.tolist()) == ("fresh", crashed.tolist())


def test_a_roll_call_that_wrongly_finds_too_little_cover_does_not_excuse_itself(monkeypatch):
    monkeypatch.setattr(cover, "_EDGES", 13)
    cluster = cluster_for(steady(100, 1))
    cluster.run()
    assert cluster.ledger.records[0].reason == "too_little_cover"
    assert any("no fault to explain it" in finding for finding in audit(cluster))


@pytest.mark.parametrize("seed", range(3))
def test_copies_of_secret_messages_keep_the_promises_when_most_are_lost(seed):
    cluster = cluster_for(steady(200, 1), hosts=40, seed=seed, faults=Faults(seed, loss=0.65))
    cluster.run()
    assert (cluster.ledger.records[0].status, audit(cluster)) == ("fresh", [])


def test_a_thin_pass_is_opened_if_the_hosts_that_came_back_spoil_the_next():
    def send(world, peer, message):
        """Half of the hosts answer only pings. After the first pass, they all do."""
        request = message.request if isinstance(message, m.Hurry) else message
        if not (isinstance(request, m.Announce) and (peer.number % 2 or request.number > 1)):
            world.send([peer], message)

    cluster = cluster_for(steady(200, 1), hosts=4, wrap=sending_through(LEADER, send))
    cluster.run()
    assert (outcomes(cluster), cluster.ledger.records[0].passes) == ([("fresh", {1, 3})], 2)


def test_the_last_home_of_a_cell_is_a_cause_for_a_stale_interval_although_it_still_has_an_excuse():
    assert play(7001871, cells=True, grid=True)[2] == []


def test_a_host_that_is_down_at_a_gate_is_excused_although_the_ledger_is_behind():
    """As in seed 7001674, with cells, before the protocol changed its story."""
    cluster = cluster_for(steady(40, 3), timetable=Timetable(40.0, EPOCH + 1, 39.0, 3))
    nemesis = Nemesis(cluster, 0, plain=True)
    nemesis._left = 0
    play_until(cluster, 30)
    cluster.notes.append({"interval": 1, "kind": "no_quorum"})
    cluster.ledger.down_until = 100.0
    play_until(cluster, 80)
    nemesis._kill(cluster.hosts[3], 4.0)
    cluster.run()
    assert (outcomes(cluster)[2], audit(cluster)) == (("fresh", {3}), [])


@pytest.mark.parametrize(("leader_dies_at", "has_a_leader"), [(None, True), (40, True), (23, False)])
def test_a_host_that_started_by_a_wrong_clock_is_excused_only_with_no_leader(leader_dies_at, has_a_leader):
    """N250, as in seed 8110042, with cells. Its clock is set at 37 s, and a gate closes at 41 s."""
    cluster = cluster_for(steady(40, 3), timetable=Timetable(40.0, EPOCH + 1, 39.0, 3))
    nemesis, host = Nemesis(cluster, 0, plain=True), cluster.hosts[3]
    nemesis._left = 0
    play_until(cluster, 23)
    nemesis._jump_clock(host, 14.0)
    cluster.clock_offsets_s[host] = -30
    nemesis._kill(host, 1.5)
    if leader_dies_at:
        play_until(cluster, leader_dies_at)
        nemesis._kill(LEADER, 48.0 - leader_dies_at)
    cluster.run()
    left_out = set() if has_a_leader else {3}
    assert (outcomes(cluster)[1:], audit(cluster)) == ([("fresh", left_out), ("fresh", set())], [])
    assert any(note["kind"] == "wrong_clock" for note in cluster.notes) != has_a_leader


def test_the_seed_in_which_such_a_host_had_no_excuse():
    assert play(8110042, cells=True)[2] == []


def test_the_seed_in_which_such_a_host_misses_a_gate_while_the_ledger_is_away():
    assert play(8180079, cells=False)[2] == []


@pytest.mark.parametrize(("seed", "cells"), [(503534, False), (501832, True)])
def test_seeds_in_which_a_liars_neighbours_were_once_left_out(seed, cells):
    assert play(seed, cells=cells)[2] == []


_OUTLASTS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="N20: its passes outlast the deadline"
)


@pytest.mark.parametrize(
    ("seed", "cells"),
    [
        (200991, False),
        (202258, False),
        (303706, False),
        (306367, False),
        (201873, True),
        (400623, True),
    ],
)
def test_seeds_that_once_failed_after_a_thin_pass(seed, cells):
    assert play(seed, cells=cells)[2] == []


_N20 = "promise 5 (participation), interval 3: stale for 'too_little_cover', with no fault to explain it"


def findings_of_a_hard_story(monkeypatch, timing: int) -> list[str]:
    """The same fleet and faults. Each `timing` draws other delays, as any change of the protocol does."""
    monkeypatch.setattr(campaign, "Cluster", lambda setup, seed: Cluster(setup, seed + timing * 1_000_003))
    return play(201873, cells=True)[2]


@pytest.mark.parametrize("timing", range(3))
def test_the_seed_that_may_fail_does_so_in_no_other_way(monkeypatch, timing):
    assert findings_of_a_hard_story(monkeypatch, timing) in ([], [_N20])


@_OUTLASTS
def test_and_it_clears_however_its_messages_are_timed(monkeypatch):
    for timing in range(80):
        assert findings_of_a_hard_story(monkeypatch, timing) == []


def a_cell_loses_one_home_and_then_the_other_four(down_s, at_the_second=lambda: None):
    """The first is hit just after gate 1, and has an excuse in interval 2 however soon it is back."""
    market = steady(30, 3)
    homes = np.array(market.roles) != "generator"
    cluster = cluster_for(
        market,
        host=np.cumsum(homes) * homes,
        fleet={"host_cell": np.array([0] + [1] * 5 + [2] * 25, np.int32), "cell_versions": (1, 1, 1)},
        timetable=Timetable(40.0, EPOCH + 1, 39.0, 3),
    )
    nemesis = Nemesis(cluster, 0, plain=True)
    nemesis._left = 0
    play_until(cluster, 41.01)
    nemesis._kill(cluster.hosts[1], down_s)
    play_until(cluster, 75)
    for host in cluster.hosts[2:6]:
        nemesis._kill(host, 44.0)
    at_the_second()
    cluster.run()
    assert [note["interval"] for note in cluster.notes] == [1, 2, 2, 2, 2] and cluster.notes[0]["until"] >= 2
    return cluster


def test_a_home_that_is_back_before_the_gate_can_be_the_cause_of_too_little_cover():
    cluster = a_cell_loses_one_home_and_then_the_other_four(down_s=10.0)
    assert (cluster.ledger.records[2].reason, audit(cluster)) == ("too_little_cover", [])


def test_one_that_is_still_down_cannot(monkeypatch):
    assert a_cell_loses_one_home_and_then_the_other_four(down_s=78.0).ledger.records[2].status == "fresh"
    cluster = a_cell_loses_one_home_and_then_the_other_four(
        78.0, lambda: monkeypatch.setattr(cover, "_EDGES", 13)
    )
    assert cluster.ledger.records[2].reason == "too_little_cover"
    assert any("interval 2" in finding and "no fault to explain it" in finding for finding in audit(cluster))


def test_a_fresh_record_that_is_committed_at_the_last_moment_is_acted_on():
    """As in seed 8150268, with cells. There is no period, and messages take 0.2 s."""

    def played(deadline_s):
        timetable = Timetable(None, deadline_s=deadline_s, intervals=1)
        cluster = cluster_for(steady(40, 1), timetable=timetable, faults=Faults(delay_ms=200))
        cluster.run()
        return cluster

    first = played(25.0).ledger.records[0]
    for spare_s in np.arange(0.05, 1.0, 0.1).tolist():
        cluster = played(first.committed_at - first.gate_closed_at + spare_s)
        if cluster.ledger.records[0].status == "fresh":
            assert not any(setpoints.stale_for.any() for setpoints in cluster.setpoints(0))


def test_two_homes_cover_each_other_when_the_generators_between_them_are_taken_out():
    """The fleet of seed 8200160, with a grid connection and no fault."""
    setup = with_grid(8200160, campaign.draw_setup(8200160))
    cluster = Cluster(dataclasses.replace(setup, faults=Faults()), 0)
    out = Order("all", 0.0, dict.fromkeys(setup.fleet.generator_numbers.tolist(), True), {})
    cluster.ledger.notices["grid"] = Posted.from_bytes(b"").with_order(out, None).to_bytes()
    cluster.run()
    assert cluster.ledger.records[0].reason != "too_little_cover"


def test_so_do_homes_whose_only_link_is_to_the_host_of_a_generator_that_is_out():
    """N252, as in seed 8240012."""
    setup = with_grid(8240012, campaign.draw_setup(8240012))
    cluster = Cluster(dataclasses.replace(setup, faults=Faults()), 0)
    assert setup.fleet.links is not None and setup.fleet.agents_of(1).tolist() == [2]
    out = Order("one", 0.0, {2: True}, {})
    cluster.ledger.notices["grid"] = Posted.from_bytes(b"").with_order(out, None).to_bytes()
    cluster.run()
    assert cluster.ledger.records[0].reason != "too_little_cover"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N250: no leader tells it the time")
def test_a_host_that_started_by_a_wrong_clock_takes_part_when_the_ledger_is_back():
    """N250, as seed 8180079 once was. Gates close at 41 and 81 s, and the ledger is back at 95 s."""
    cluster = cluster_for(steady(40, 4), timetable=Timetable(40.0, EPOCH + 1, 39.0, 4))
    nemesis, host = Nemesis(cluster, 0, plain=True), cluster.hosts[3]
    nemesis._left = 0
    play_until(cluster, 23)
    nemesis._lose_quorum(LEADER, 72.0)
    nemesis._jump_clock(host, 14.0)
    cluster.clock_offsets_s[host] = -30
    nemesis._kill(host, 9.0)
    cluster.run()
    assert (outcomes(cluster)[2:], audit(cluster)) == ([("fresh", set())] * 2, [])
