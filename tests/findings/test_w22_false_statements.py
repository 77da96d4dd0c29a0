"""A change of directory put false statements in the ledger, and `hushgrid check` passed them (W22)."""

import dataclasses

import numpy as np
import pytest

from hushgrid.console.members.lines import Selection, as_json, selected, text_of
from hushgrid.fleet.directory import MAX_AGENTS
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.auditor.log import IntervalLog
from hushgrid.protocol.record import parse_record
from hushgrid_testbed.scenario.markets import GENERATORS, HARD_MARKETS, one_after_another
from hushgrid_testbed.simulator.machines import EPOCH
from tests.findings.simulated import once_at, play_until, steady
from tests.protocol.simulated.support import cluster_for
from tests.protocol.simulated.test_new_directories import leader_of, publishing
from tests.testbed.check.correct_run import correct_run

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
        ("sending Announce", 1),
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


MISREAD = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="W22: a record does not say which release drew its id"
)


@pytest.mark.parametrize("low_bits", [5000, pytest.param(50, marks=MISREAD)])
def test_and_one_whose_last_record_has_the_random_id_of_an_earlier_release(monkeypatch, low_bits):
    monkeypatch.setattr(
        "hushgrid.protocol.coordinator.summing.pass_id_for",
        lambda _, nonce: nonce - nonce % MAX_AGENTS + low_bits,
    )
    cluster = cluster_for(steady(HOMES, 2), timetable=TIMETABLE, coordinators=2)
    once_at(cluster, "before appending", 0, lambda: cluster.kill(cluster.hosts[3], down_s=33))
    play_until(cluster, 20)
    cluster.kill(leader_of(cluster), down_s=100)
    del cluster.ledger.notices["sealed_totals"]
    cluster.audit_log.put_back(0)
    for host in cluster.hosts[:3]:
        cluster.kill(host, down_s=1)
    for host in cluster.hosts:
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


def test_the_members_log_shows_no_price_for_an_interval_that_ended_stale():
    cluster = cluster_for(steady(20, 1), timetable=Timetable(30.0, EPOCH + 1, 25.0, 1))
    once_at(cluster, "sending Countersignature", 0, lambda: setattr(cluster.ledger, "down_until", 40.0))
    cluster.run()
    log = IntervalLog(tuple(cluster.audit_log.entries))
    assert (cluster.ledger.records[0].reason, cluster.ledger.records[0].price) == ("deadline", None)
    (audited,) = selected([(log, [])], Selection())
    price = parse_record(log.record).price
    assert audited.countersigned
    assert f"{price:,.2f}" not in next(text_of([audited], Selection())).splitlines()[0]
    assert '"price"' not in as_json(audited)


FIRST, ABSENT, AFTER_ABSENT, LATE, AFTER_LATE, SHORTAGE = range(6)
CRASHED = 5


@pytest.fixture
def run():
    shortage = HARD_MARKETS["shortage"](7)
    market = one_after_another([steady(7, 5), dataclasses.replace(shortage, rows=shortage.rows[:1])])
    made = correct_run(market, left_out={ABSENT: [CRASHED]}, late=[LATE])
    assert made.judge().ok
    return made


@pytest.mark.parametrize(
    ("interval", "change", "words"),
    [
        (FIRST, {"homes": 6}, "homes is 6"),
        (ABSENT, {"homes": 7}, "homes is 7"),
        (LATE, {"homes": 7}, "homes is 7"),
        (SHORTAGE, {"homes": 0}, "homes is 0"),
        (FIRST, {"homes_enrolled": 8}, "homes_enrolled is 8"),
        (LATE, {"homes_enrolled": 6}, "homes_enrolled is 6"),
        (FIRST, {"not_acted": [4]}, "had no setpoint"),
        (AFTER_ABSENT, {"not_acted": [CRASHED]}, "had no setpoint"),
        (AFTER_LATE, {"not_acted": [4]}, "had no setpoint"),
        (FIRST, {"lists_root": "00" * 32, "left_out": [CRASHED]}, "lists_root"),
        (FIRST, {"passes": 0}, "no pass"),
        (SHORTAGE, {"passes": 0}, "no pass"),
        (LATE, {"consensus": "tree"}, "names a consensus"),
        (LATE, {"pass_id": 1}, "names a pass"),
        (FIRST, {"fill": 1.5}, "not between"),
        (FIRST, {"price_lo": 1e3}, "above price_hi"),
    ],
)
def test_the_judge_fails_a_record_that_states_something_false(run, interval, change, words):
    run.records[interval].update(change)
    run.rechain()
    assert [each for each in run.judge().findings if each.interval == interval and words in each.what]


def test_the_judge_wants_every_generator_that_took_part_in_the_schedule(run):
    assert run.records[FIRST]["generators"].pop(2) == 0
    run.rechain()
    assert any("lacks generator 2" in each.what for each in run.judge().findings)


@pytest.mark.parametrize("named", [False, True])
def test_the_judge_wants_a_participant_that_held_named_in_the_next_record(run, named):
    run.row(FIRST, 4, "base").update(stale=True)
    run.records[ABSENT]["not_acted"] = [4] * named
    run.rechain()
    assert any("not_acted lacks" in each.what for each in run.judge().findings) != named
