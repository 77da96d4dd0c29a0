"""An alarm names what failed, what that costs and what to do. An acknowledgement covers only what it saw."""

import time
from typing import get_args
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.console import board as boards
from hushgrid.console.layout import missing_hosts
from hushgrid.console.problems.advice import ADVICE, ProblemCode
from hushgrid.console.problems.generators import lost_generators
from hushgrid.fleet.directory.roll import Roll
from hushgrid.market.controls import Change, Controls
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.health import CellHealth
from hushgrid.protocol.messages import HostHealth
from hushgrid.protocol.record import parse_record
from tests.console.support import Site
from tests.protocol.support import LEADER, health, sending_through
from tests.services.host.one_street import GENERATOR, Street
from tests.signed import committed
from tests.zones import clock_at


def alarm(site: Site, board, code: str):
    site.refresh(board)
    return next((problem for problem in board.health.problems if problem.code == code), None)


def test_every_problem_has_a_title_a_cost_and_an_action():
    assert all(all(ADVICE[code]) for code in get_args(ProblemCode))


def test_a_lost_generator_is_an_alarm_until_it_is_back_or_taken_out(site):
    site.report(generators=[1, 2, 3])
    site.commit(generators={1: -100.0, 2: -67.0, 3: 0.0}, price=70.0)
    board = site.board()
    board.names = {"generator-1": "Mill Lane"}
    assert not alarm(site, board, "generator_lost")
    site.commit(generators={1: -100.0, 2: -67.0}, price=70.0)
    assert alarm(site, board, "generator_lost").severity == "warning"
    site.commit(3, generators={2: -160.0, 3: 0.0}, price=140.0)
    lost = alarm(site, board, "generator_lost")
    assert (lost.severity, lost.message) == ("critical", "Not taking part: Mill Lane.")
    assert "100.0 kW of the 167.0 kW" in lost.cost and "from 70.00 to 140.00" in lost.cost
    site.commit(
        generators={2: -160.0, 3: 0.0},
        controls=Controls((Change(1, "ana", 1.0, "generator 1 out"),), (1,), None),
    )
    assert not alarm(site, board, "generator_lost")


def test_a_stale_record_that_repeats_a_dead_generator_does_not_hide_it(site):
    site.commit(generators={1: -100.0})
    site.commit(reason="shortage")
    site.refresh(board := site.board())
    (lost,) = lost_generators(board.records.recent, [1], {1: 4}, {4}, {"host-4": "the weir"})
    assert lost.severity == "critical" and "the weir" in lost.action


@pytest.mark.parametrize("later", [{2: "gone", 5: "gone"}, {5: "gone"}])
def test_an_acknowledgement_covers_no_host_that_dies_later(site, later):
    site.report(states={2: "gone"})
    client = site.client(board := site.board())
    seen = alarm(site, board, "hosts_gone")
    path = f"/api/alarms/hosts_gone/acknowledge?worsened_at={seen.worsened_at}"
    assert client.post(path).is_success and alarm(site, board, "hosts_gone").acknowledged
    site.report(states=later)
    assert alarm(site, board, "hosts_gone").acknowledged is None
    assert client.post(path).status_code == 409, "its sender has not seen host 5"


def test_nor_one_that_is_only_counted_or_that_only_another_console_sees(site):
    def report(up: int) -> None:
        site.report_cells(cells=[CellHealth(0, None, 8, 8, 0), CellHealth(1, 0, 2000, up, 0)])

    report(1990)
    client = site.client(here := site.board())
    report(1989)
    site.refresh(there := site.board())
    assert client.post("/api/alarms/hosts_gone/acknowledge").is_success
    assert [alarm(site, board, "hosts_gone").acknowledged for board in (here, there)] == [None, None]


def test_an_alarm_that_turns_critical_is_loud_again_and_keeps_its_history(site):
    site.commit(homes=4700)
    client = site.client(board := site.board())
    since = alarm(site, board, "participation_low").since
    client.post("/api/alarms/participation_low/acknowledge")
    site.commit(homes=4000)
    worse = alarm(site, board, "participation_low")
    assert (worse.severity, worse.since, worse.acknowledged) == ("critical", since, None)
    assert worse.acknowledged_earlier.by == "the-operator"


@pytest.mark.parametrize("name", ["peak_price", "export_spread"])
def test_a_price_beyond_the_markets_range_is_refused(site, name):
    client = site.client(site.board())
    refused = client.post("/api/controls/terms", json={name: 99_999_999})
    assert refused.status_code == 400 and f"{name}: must be at most 3,500" in refused.text
    assert client.post("/api/controls/terms", json={name: 3500}).status_code == 202


def test_a_cells_missing_hosts_are_those_left_out_or_in_trouble(site):
    site.commit(left_out=[20, 21, 99])
    site.report(listed=[HostHealth(9, 1, "slow", "isolated"), HostHealth(50, 1, "gone")])
    site.refresh(board := site.board())
    hosts, agents, host = (np.array(each, np.int32) for each in ([7, 8, 9], [20, 21, 30, 40], [0, 0, 1, 2]))
    columns = {"generator": host < 0, "active": host >= 0, "cohort": host, "rating_kw": None}
    roll = Roll(cell=1, hosts=hosts, agents=agents, host=host, **columns)
    found = missing_hosts(1, roll, board.records.recent, board.live_report)
    assert [(each.host, each.agents_left_out, each.why) for each in found] == [
        (9, 0, "can't reach its neighbours"),
        (7, 2, None),
    ]


def test_a_pass_that_knew_nothing_of_a_hosts_generator_raises_no_alarm(monkeypatch):
    """Its host gets what such a pass gives: one that it never joined, with no line and no place."""

    def send(world, peer, message):
        if isinstance(message, m.Commit) and peer.number == 0 and street.cluster.interval == 2:
            record = parse_record(message.records[-1])
            homes_kw = record.homes_kw + record.generators[GENERATOR]
            other = replace(record, generators={}, homes_kw=homes_kw, pass_id=record.pass_id + 1)
            forged = committed(other)
            message = replace(message, records=[forged.body])
        world.send([peer], message)

    street = Street(monkeypatch, wrap=sending_through(LEADER, send))
    street.play_through(1)
    assert health(street.cluster).price_checks.holding == {}


def test_a_request_that_comes_before_the_first_poll_after_a_pause_is_warned(tmp_path, monkeypatch):
    site = Site(tmp_path, Timetable(first_gate_at=int(time.time()) - 301))
    site.commit(2)
    client = site.client(site.board())
    assert client.get("/api/schedule").json()["warnings"] == []
    monkeypatch.setattr(boards, "time", mock.Mock(time=lambda: time.time() + 1500))
    assert client.get("/api/schedule").json()["warnings"] == ["overdue"]
    assert "overdue" in [problem["code"] for problem in client.get("/api/health").json()["problems"]]


@pytest.mark.parametrize("ahead_s", [3600, -3600])
def test_an_acknowledgement_at_a_wrong_clock_covers_that_alarm_and_not_its_return(site, ahead_s):
    site.report(states={2: "gone"})
    client = site.client(board := site.board())
    with clock_at(time.time() + ahead_s):
        assert client.post("/api/alarms/hosts_gone/acknowledge").is_success
    assert alarm(site, board, "hosts_gone").acknowledged
    site.report()
    assert not alarm(site, board, "hosts_gone")
    site.report(states={2: "gone"})
    again = alarm(site, board, "hosts_gone")
    assert (again.acknowledged, again.acknowledged_earlier) == (None, None)
