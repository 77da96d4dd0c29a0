"""A record says truly who took part, and who did not act on the one before, whatever else has been lost."""

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.agent_lists import AgentLists, runs_of
from hushgrid.protocol.agent_runs import without
from hushgrid.protocol.auditor.log import IntervalLog
from hushgrid.protocol.record import parse_record
from hushgrid_testbed.scenario.markets import GENERATORS
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.cells import PERIOD_S, altering, cluster_of
from tests.protocol.simulated.support import cluster_for, leader_of, publishing
from tests.protocol.support import health, once_at, outcomes, play_until, sending_through, steady

HOMES = 120
AGENTS = np.arange(GENERATORS + HOMES)
FOUNDERS = AGENTS < 103
TIMETABLE = Timetable(30.0, EPOCH + 1, 25.0, 2)


@pytest.mark.parametrize("leader_dies", [False, True])
@pytest.mark.parametrize("retired", [(), range(40, 60)], ids=["enrolled", "and as many retired"])
def test_homes_that_have_just_been_enrolled_have_not_failed_to_act(monkeypatch, leader_dies, retired):
    """Those of a host that died at the commit have."""
    setup = {"timetable": TIMETABLE, "coordinators": 2, "fleet": {"active": FOUNDERS}}
    cluster, publish = publishing(monkeypatch, lambda: cluster_for(steady(HOMES, 2), **setup))
    once_at(cluster, "before appending", 0, lambda: cluster.kill(cluster.hosts[3], down_s=50))
    play_until(cluster, 10)
    publish(active=~np.isin(AGENTS, retired))
    if leader_dies:
        cluster.kill(leader_of(cluster), down_s=100)
    play_until(cluster, 58)
    first, second = cluster.ledger.records
    assert (first.status, first.homes) == ("fresh", 100)
    assert second.not_acted.tolist() == list(range(3, 103, 4))


def test_a_leader_names_even_the_newest_homes_in_a_fleet_that_has_retired_some(monkeypatch):
    fleet = {"active": ~np.isin(AGENTS, range(40, 60))}
    cluster = cluster_for(steady(HOMES, 2), timetable=TIMETABLE, fleet=fleet)
    once_at(cluster, "before appending", 0, lambda: cluster.kill(cluster.hosts[3], down_s=50))
    play_until(cluster, 58)
    assert cluster.ledger.records[1].not_acted.tolist() == cluster.setup.fleet.agents_of(3).tolist()


@pytest.mark.parametrize(
    ("moment", "interval"),
    [
        ("sending Countersignature", 0),
        ("after appending", 1),
        ("sending Begin", 1),
        ("sending Opening", 1),
    ],
)
def test_so_does_its_successor_and_it_names_none_that_came_since(monkeypatch, moment, interval):
    """Nothing in the record or the directory says whether the retired had gone before that record."""
    founders = FOUNDERS & ~np.isin(AGENTS, range(40, 60))
    setup = {"timetable": TIMETABLE, "coordinators": 2, "fleet": {"active": founders}}
    cluster, publish = publishing(monkeypatch, lambda: cluster_for(steady(HOMES, 2), **setup))
    blows = {
        ("before appending", 0): lambda: cluster.kill(cluster.hosts[3], down_s=100),
        (moment, interval): lambda: cluster.kill(leader_of(cluster), down_s=100),
    }
    cluster.on_moment = lambda _, name: blows.pop((name, cluster.interval), lambda: None)()
    play_until(cluster, 25)
    publish(active=founders | ~FOUNDERS)
    play_until(cluster, 58)
    first, second = cluster.ledger.records
    assert (first.status, first.homes, blows) == ("fresh", 80, {})
    assert second.not_acted.tolist() == [agent for agent in range(3, 103, 4) if founders[agent]]


@pytest.mark.parametrize("log_is_lost_too", [False, True])
def test_so_does_a_successor_that_finds_no_sealed_totals(log_is_lost_too):
    fleet = {"active": ~np.isin(AGENTS, range(40, 60))}
    cluster = cluster_for(steady(HOMES, 2), timetable=TIMETABLE, coordinators=2, fleet=fleet)
    once_at(cluster, "before appending", 0, lambda: cluster.kill(cluster.hosts[3], down_s=100))
    play_until(cluster, 20)
    cluster.kill(leader_of(cluster), down_s=100)
    del cluster.ledger.notices["sealed_totals"]
    if log_is_lost_too:
        cluster.audit_log.put_back(0)
    play_until(cluster, 58)
    assert cluster.ledger.records[1].not_acted.tolist() == cluster.setup.fleet.agents_of(3).tolist()


@pytest.mark.parametrize("hosts", ["restart", "lose their disks"])
def test_so_does_one_that_has_only_the_hosts_to_ask(hosts):
    fleet = {"active": ~np.isin(AGENTS, range(40, 60))}
    cluster = cluster_for(steady(HOMES, 2), timetable=TIMETABLE, coordinators=2, fleet=fleet)
    once_at(cluster, "before appending", 0, lambda: cluster.kill(cluster.hosts[3], down_s=33))
    play_until(cluster, 20)
    cluster.kill(leader_of(cluster), down_s=100)
    del cluster.ledger.notices["sealed_totals"]
    cluster.audit_log.put_back(0)
    for host in cluster.hosts[:3]:
        cluster.kill(host, down_s=1)
    for host in cluster.hosts * (hosts == "lose their disks"):
        cluster.disks[host].become({})
    play_until(cluster, 58)
    assert {*cluster.ledger.records[1].not_acted} >= {*cluster.setup.fleet.agents_of(3)}


@pytest.mark.parametrize("after", [np.ones_like(FOUNDERS), AGENTS < 90], ids=["enrolled", "retired"])
def test_a_successor_counts_homes_by_the_directory_of_the_pass_that_it_finishes(monkeypatch, after):
    setup = {"coordinators": 2, "fleet": {"active": FOUNDERS}}
    cluster, publish = publishing(monkeypatch, lambda: cluster_for(steady(HOMES, 1), **setup))

    def change():
        publish(active=after)
        cluster.kill(leader_of(cluster), down_s=60)

    once_at(cluster, "sending Opening", 0, change)
    cluster.run()
    (record,) = cluster.ledger.records
    assert (record.status, record.homes, len(record.left_out), record.homes_enrolled) == (
        "fresh",
        100,
        0,
        100,
    )


def test_a_record_that_reaches_the_ledger_late_is_the_auditors_and_the_next_names_all_as_idle():
    cluster = cluster_for(steady(20, 2), timetable=Timetable(30.0, EPOCH + 1, 25.0, 2))
    signed = []

    def fail():
        signed.append(parse_record(IntervalLog(tuple(cluster.audit_log.entries)).record))
        cluster.ledger.down_until = 40.0

    once_at(cluster, "sending Countersignature", 0, fail)
    cluster.run()
    first, second = cluster.ledger.records
    assert [first] == signed and first.status == "fresh"
    assert second.not_acted.tolist() == first.scheduled.tolist() == list(range(GENERATORS + 20))


SOME_OF_EVERY_HOST = ~np.isin(AGENTS, range(40, 60))


def started(monkeypatch):
    return publishing(monkeypatch, lambda: cluster_for(steady(HOMES, 2), timetable=TIMETABLE, coordinators=2))


@pytest.mark.parametrize(
    "lost", [(), ("leader",), ("leader", "sealed totals"), ("leader", "sealed totals", "log")], ids=str
)
def test_retired_homes_are_named_if_they_did_not_act_and_only_then(monkeypatch, lost):
    cluster, publish = started(monkeypatch)
    once_at(cluster, "before appending", 0, lambda: cluster.kill(cluster.hosts[3], down_s=100))
    play_until(cluster, 20)
    publish(active=SOME_OF_EVERY_HOST)
    if "leader" in lost:
        cluster.kill(leader_of(cluster), down_s=100)
    if "sealed totals" in lost:
        del cluster.ledger.notices["sealed_totals"]
    if "log" in lost:
        cluster.audit_log.put_back(0)
    play_until(cluster, 58)
    assert cluster.ledger.records[1].not_acted.tolist() == cluster.setup.fleet.agents_of(3).tolist()


def test_an_agent_with_no_device_is_not_named_because_its_host_has_restarted(monkeypatch):
    """Generator 2 has no bid."""
    cluster, _ = started(monkeypatch)
    play_until(cluster, 20)
    cluster.kill(cluster.hosts[2], down_s=1)
    play_until(cluster, 58)
    first, second = cluster.ledger.records
    assert (first.generators[2], second.not_acted.tolist()) == (0, [])


def test_the_homes_of_a_host_that_answers_but_has_lost_their_bids_are_named(monkeypatch):
    cluster, publish = started(monkeypatch)
    host, fleet = cluster.hosts[3], cluster.setup.fleet

    def wipe():
        cluster.kill(host, down_s=2)
        cluster.disks[host].become({})

    once_at(cluster, "before appending", 0, wipe)
    play_until(cluster, 20)
    publish(active=SOME_OF_EVERY_HOST)
    play_until(cluster, 58)
    homes = {agent for agent in fleet.agents_of(3).tolist() if fleet.homes[agent]}
    assert homes <= {*cluster.ledger.records[1].not_acted.tolist()} <= {*fleet.agents_of(3).tolist()}


def test_homes_that_are_retired_between_their_pass_and_its_record_still_act_and_are_not_named(monkeypatch):
    cluster, publish = started(monkeypatch)
    once_at(cluster, "before appending", 0, lambda: publish(active=SOME_OF_EVERY_HOST))
    play_until(cluster, 58)
    first, second = cluster.ledger.records
    assert (first.homes, second.homes, second.not_acted.tolist()) == (HOMES, HOMES - 20, [])


@pytest.mark.parametrize("hides", ["nobody", "a participant", "an absent home"])
def test_the_auditor_signs_no_fresh_record_that_misstates_who_was_enrolled(monkeypatch, hides):
    """A home that is not listed could never be named for not acting, or be seen to have been left out."""
    cluster = cluster_for(steady(HOMES, 1), timetable=Timetable(30.0, EPOCH + 1, 25.0, 1))
    absent, present = (cluster.setup.fleet.agents_of(host)[-1] for host in (3, 2))
    is_listed = {"nobody": -1, "a participant": present, "an absent home": absent}[hides] != AGENTS
    hidden = runs_of(~is_listed)
    monkeypatch.setattr(
        "hushgrid.protocol.coordinator.verdict.AgentLists",
        lambda at, enrolled, out, idle: AgentLists(at, without(enrolled, hidden), without(out, hidden), idle),
    )
    cluster.kill(cluster.hosts[3], down_s=100)
    play_until(cluster, 29)
    assert cluster.ledger.records[0].reason == (None if hides == "nobody" else "auditor_refused")


def test_a_generator_whose_host_dies_at_the_commit_is_named_at_once_and_in_the_next_record():
    cluster = cluster_for(steady(12, 2), timetable=Timetable(20.0, EPOCH + 1, 10.0, 2))
    once_at(cluster, "before appending", 0, lambda: cluster.kill(cluster.hosts[0], down_s=30))
    play_until(cluster, 5)
    assert 0 in cluster.ledger.records[0].generators
    assert getattr(health(cluster), "idle_generators", None) == [0]
    cluster.run()
    assert cluster.ledger.records[1].to_json()["not_acted"] == cluster.setup.fleet.agents_of(0).tolist()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its bid is in the sum")
def test_a_fresh_record_counts_no_host_that_has_died_since_its_bid():
    cluster = cluster_for(steady(12, 1), timetable=Timetable(20.0, EPOCH + 1, 10.0, 1))
    once_at(cluster, "before appending", 0, lambda: cluster.kill(cluster.hosts[0], down_s=30))
    play_until(cluster, 19)
    assert outcomes(cluster) != [("fresh", set())]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the leader calls the roll")
def test_a_follower_shows_a_host_as_gone_once_the_leader_does(monkeypatch):
    """As through a broker, no link tells of a power loss."""
    monkeypatch.setattr("hushgrid_testbed.simulator.machines._LINK_TIMEOUT_S", 420.0)
    cluster = cluster_for(steady(12, 2), timetable=Timetable(20.0, EPOCH + 1, 10.0, 2), coordinators=2)
    play_until(cluster, 10)
    cluster.kill(cluster.hosts[-1], down_s=1e6, power_loss=True)
    play_until(cluster, 39)
    healths = (cluster.network.processes[peer].node.node.health() for peer in cluster.coordinators)
    is_up = {"leader" if each.leading else "follower": each.hosts[-1].state == "up" for each in healths}
    assert is_up == {"leader": False, "follower": False}


def test_nobody_is_named_when_all_have_acted():
    cluster = cluster_for(steady(12, 2), timetable=Timetable(20.0, EPOCH + 1, 10.0, 2))
    play_until(cluster, 5)
    cluster.kill(cluster.hosts[0], down_s=1)
    cluster.kill(cluster.coordinators[0], down_s=1)
    play_until(cluster, 19)
    assert getattr(health(cluster), "idle_generators", None) == []
    cluster.run()
    assert cluster.ledger.records[1].to_json()["not_acted"] == []


CONCENTRATOR = Peer("concentrator", 0)


def not_acted(cluster, before_the_gate_s, down_s):
    play_until(cluster, cluster.setup.timetable.gate_at(1) - EPOCH - before_the_gate_s)
    cluster.kill(CONCENTRATOR, down_s=down_s)
    play_until(cluster, 2 * PERIOD_S + 5)
    first, second = cluster.ledger.records
    assert (first.status, first.left_out.tolist()) == ("fresh", [])
    return second.not_acted.tolist()


@pytest.mark.parametrize(("before_the_gate_s", "down_s"), [(0.01, 0.1), (0.01, 3.0), (0.5, 0.1)])
def test_homes_that_have_acted_are_not_listed_after_a_restart_at_the_gate(down_s, before_the_gate_s):
    assert not_acted(cluster_of(2), before_the_gate_s, down_s) == []


def test_nor_if_they_have_yet_to_reach_their_new_concentrator():
    def lose_hellos(peer, message):
        is_lost = isinstance(message, m.Hello) and cluster.interval and peer.role == "concentrator"
        return m.Ping() if is_lost else message

    cluster = cluster_of(2, wrap=altering(lose_hellos))
    assert not_acted(cluster, 0.5, 60.0) == []
    assert cluster.ledger.records[1].reason == "deadline"


def test_nor_if_only_their_new_concentrator_can_say_so():
    """As for a new leader, which knows nothing from before."""

    def keep_health_back(_, message):
        if isinstance(message, m.CellStates) and cluster.network.now < gate_s - 0.01:
            return replace(message, cells={n: replace(at, health=None) for n, at in message.cells.items()})
        return message

    cluster = cluster_of(2, wrap=altering(keep_health_back))
    gate_s = cluster.setup.timetable.gate_at(1) - EPOCH
    assert not_acted(cluster, 0.01, 0.1) == []


IDLE = Peer("host", 1)
"""In cell 1, which that concentrator runs."""


def stop_before_it_acts(cluster, interval):
    once_at(cluster, "before appending", interval, lambda: cluster.kill(IDLE, down_s=4 * PERIOD_S))
    return cluster.setup.fleet.agents_of(IDLE.number).tolist()


@pytest.mark.parametrize("interval", [0, 1], ids=["before the move", "after it"])
@pytest.mark.parametrize("down_s", [0.1, 4 * PERIOD_S])
def test_a_home_that_has_not_acted_is_still_listed(down_s, interval):
    cluster = cluster_of(3)
    idle = stop_before_it_acts(cluster, interval)
    play_until(cluster, cluster.setup.timetable.gate_at(1) - EPOCH - 5)
    cluster.kill(CONCENTRATOR, down_s=down_s)
    play_until(cluster, 3 * PERIOD_S + 5)
    assert cluster.ledger.records[interval + 1].not_acted.tolist() == idle


@pytest.mark.parametrize("times", [1, 3])
def test_a_home_whose_receipt_is_lost_is_not_listed_though_the_next_interval_is_overdue(times):
    lost = []

    def lose(world, peer, message):
        is_lost = isinstance(message, m.Acted) and message.next_interval == 1 and len(lost) < times
        return lost.append(message) if is_lost else world.send([peer], message)

    cluster = cluster_of(2, timetable=Timetable(2.0, EPOCH + 5, 25.0, 2), wrap=sending_through(IDLE, lose))
    once_at(cluster, "before appending", 0, lambda: setattr(cluster.ledger, "down_until", 7.1))
    cluster.run()
    first, second = cluster.ledger.records
    assert (first.status, second.status, len(lost)) == ("fresh", "fresh", times)
    assert second.not_acted.tolist() == []


def test_a_concentrator_that_has_gone_cannot_have_spoken_for_a_later_interval():
    def speak_ahead(world, peer, message):
        if isinstance(message, m.CellStates) and cluster.interval:
            ahead = {
                number: replace(at, health=at.health and replace(at.health, next_interval=2))
                for number, at in message.cells.items()
            }
            message = replace(message, cells=ahead)
        world.send([peer], message)

    cluster = cluster_of(3, wrap=sending_through(CONCENTRATOR, speak_ahead))
    idle = stop_before_it_acts(cluster, 1)
    play_until(cluster, cluster.setup.timetable.gate_at(1) - EPOCH - 15)
    cluster.kill(CONCENTRATOR, down_s=4 * PERIOD_S)
    play_until(cluster, 3 * PERIOD_S + 5)
    assert cluster.ledger.records[2].not_acted.tolist() == idle


@pytest.mark.parametrize(
    ("away", "is_saved"),
    [([CONCENTRATOR], True), ([CONCENTRATOR], False), ([IDLE, Peer("host", 0)], True)],
    ids=["a concentrator", "a concentrator, and what the leader saved", "hosts"],
)
def test_a_leader_that_is_back_after_a_deadline_names_nobody_who_acted_though_others_are_away(away, is_saved):
    cluster = cluster_of(2, concentrators=3)
    play_until(cluster, 20)
    cluster.kill(cluster.coordinators[0], down_s=42)
    for peer in away:
        cluster.kill(peer, down_s=1000)
    if not is_saved:
        cluster.ledger.notices.clear()
    play_until(cluster, 100)
    first, second = cluster.ledger.records
    assert (first.status, second.status, second.not_acted.tolist()) == ("fresh", "stale", [])
