"""At a deadline with no record, every client gets the last schedule again, marked stale, with the reason."""

import json
import time
from contextlib import closing
from unittest import mock

import httpx
import pytest

from hushgrid.console.reissue import SEEN_WITHIN_S
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.coordinator.health import AuditorHealth
from hushgrid.protocol.ledger import Unavailable
from tests.console.support import Site, bearer

CAUSES = {
    "no_leader": {"leading": False},
    "no_auditor": {"auditor": AuditorHealth([True], "the auditor does not answer")},
    "auditor_refused": {"auditor": AuditorHealth([True], "the auditor refuses: it can't use its log")},
    "no_ledger": {},
    "deadline": {},
}


def site_at(folder, since_first_gate_s, **timetable):
    site = Site(folder, Timetable(first_gate_at=time.time() - since_first_gate_s, **timetable))
    return site, site.commit()


@pytest.mark.parametrize("reason", CAUSES)
def test_the_schedule_and_the_feed_repeat_the_last_record_until_the_next_comes(tmp_path, reason):
    site, last = site_at(tmp_path, 2 * 300 + 260)
    site.refresh(board := site.board())
    site.report(**CAUSES[reason])
    client, feed = site.client(board), site.client(board, "openadr")
    away = Unavailable("it is away") if reason == "no_ledger" else None
    with mock.patch.object(board.reader, "head", side_effect=away, return_value=last):
        site.refresh(board)
    shown = client.get("/api/schedule").json()
    assert (shown["interval"], shown["status"], shown["reason"]) == (2, "stale", reason)
    assert (shown["price"], shown["hash"], shown["prev_hash"]) == (last.price, None, last.hash)
    assert shown["generators"] == {str(agent): kw for agent, kw in last.generators.items()}
    problems = {each["code"]: each["message"] for each in client.get("/api/health").json()["problems"]}
    assert shown["explanation"] in problems["overdue"]
    (event,) = feed.get("/openadr3/events?active=true").json()
    assert event == feed.get("/openadr3/events").json()[0] == feed.get("/openadr3/events/interval-2").json()
    assert event["intervals"][0]["payloads"] == [
        {"type": "PRICE", "values": [last.price / 1000]},
        {"type": "HUSHGRID_STALE", "values": [reason]},
    ]
    assert client.get("/api/schedule/2").status_code == 404
    record = site.commit(2, reason="no_auditor")
    site.refresh(board)
    assert client.get("/api/schedule").json()["hash"] == record.hash


@pytest.mark.parametrize(("late_s", "interval"), [(-0.1, 0), (SEEN_WITHIN_S + 0.1, 1)])
def test_it_comes_at_the_deadline_with_no_poll_in_between(tmp_path, late_s, interval):
    site, _ = site_at(tmp_path, 10)
    client = site.client(site.board())
    assert client.get("/api/schedule").json()["status"] == "fresh"
    with mock.patch.object(time, "time", return_value=site.timetable.gate_at(1) + 240 + late_s):
        assert client.get("/api/schedule").json()["interval"] == interval


def test_a_market_that_has_finished_reissues_nothing(tmp_path):
    site, last = site_at(tmp_path, 3000, intervals=1)
    assert site.client(site.board()).get("/api/schedule").json()["hash"] == last.hash


@pytest.mark.processes
def test_the_stream_reissues_it_with_no_id_and_then_sends_the_records(tmp_path):
    site, _ = site_at(tmp_path, 300 + 245)
    url, headers = f"{site.http.url}/api/stream", bearer(site.secrets["viewer"])
    with (
        closing(site.ledger),
        site.served(),
        httpx.stream("GET", url, headers=headers, timeout=120) as stream,
    ):

        def records():
            fields = {}
            for line in stream.iter_lines():
                name, _, fields[name] = line.partition(": ")
                if not line:
                    if fields.get("event") == "record":
                        yield fields.get("id"), json.loads(fields["data"])
                    fields = {}

        seen = records()
        assert next(seen)[0] == "0"
        event_id, reissued = next(seen)
        assert (event_id, reissued["interval"], reissued["status"]) == (None, 1, "stale")
        record = site.commit(reason="no_auditor")
        assert next((n, each["hash"]) for n, each in seen if n) == ("1", record.hash)


@pytest.mark.slow
def test_the_feed_lists_only_the_newest_day_but_gives_any_event_by_its_id(site):
    site.commit(400)
    feed = site.client(site.board(), "openadr")
    pages = [feed.get("/openadr3/events", params={"skip": skip}).json() for skip in range(0, 400, 50)]
    assert [each["id"] for page in pages for each in page] == [f"interval-{n}" for n in range(399, 111, -1)]
    assert feed.get("/openadr3/events/interval-3").is_success


@pytest.mark.parametrize(("after_s", "state"), [(10, "fresh"), (120, "late"), (245, "stale")])
def test_the_health_calls_no_schedule_fresh_that_is_late_or_reissued(tmp_path, after_s, state):
    site, _ = site_at(tmp_path, 0)
    board = site.board()
    client = site.client(board)
    with mock.patch.object(board.records.clock, "now", return_value=site.timetable.gate_at(1) + after_s):
        assert client.get("/api/health").json()["standing"]["state"] == state
        assert (client.get("/api/schedule").json()["status"] == "stale") == (state == "stale")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its ledger looks like one that was put back")
def test_a_console_that_starts_while_no_records_are_written_reissues_the_schedule(tmp_path):
    site, _ = site_at(tmp_path, 2 * 300 + 260)
    site.report(leading=False)
    site.refresh(board := site.board())
    assert site.client(board).get("/api/schedule").status_code == 200


def test_health_does_not_go_back_to_fresh_as_the_stale_record_comes(tmp_path):
    site, _ = site_at(tmp_path, 300 + 243)
    client = site.client(board := site.board())
    assert client.get("/api/health").json()["standing"]["interval"] == 1
    site.commit(reason="deadline")
    board.records.poll()
    health = client.get("/api/health").json()
    assert (health["standing"]["state"], health["standing"]["interval"]) == ("stale", 1)
    assert health["newest"]["interval"] == 1
