"""An alarm on an honest record (N568), and none on an overdue one (N569)."""

import time
from unittest import mock

from msgspec.structs import replace

from hushgrid.console import board as boards
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.record import parse_record
from tests.console.support import Site
from tests.findings.one_street import GENERATOR, Street
from tests.findings.simulated import LEADER, health, sending_through
from tests.signed import committed


def test_n568_a_pass_that_knew_nothing_of_a_hosts_generator_raises_no_alarm(monkeypatch):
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


def test_n569_a_request_that_comes_before_the_first_poll_after_a_pause_is_warned(tmp_path, monkeypatch):
    site = Site(tmp_path, Timetable(first_gate_at=int(time.time()) - 301))
    site.commit(2)
    client = site.client(site.board())
    assert client.get("/api/schedule").json()["warnings"] == []
    monkeypatch.setattr(boards, "time", mock.Mock(time=lambda: time.time() + 1500))
    assert client.get("/api/schedule").json()["warnings"] == ["overdue"]
    assert "overdue" in [problem["code"] for problem in client.get("/api/health").json()["problems"]]
