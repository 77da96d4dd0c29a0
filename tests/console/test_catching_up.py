"""A console whose ledger may lack its newest records gives nothing out as the schedule in force."""

import sqlite3
import time
from contextlib import closing

import httpx
import pytest

from hushgrid.market.timetable import Timetable
from tests.console.support import Site, bearer

PRESENT = ["schedule", "schedule/2", "history", "history?first=0", "forecast", "events", "controls", "prices"]


@pytest.fixture
def restored(tmp_path):
    """It has the records of intervals 0 and 1, just after the gate of interval 4."""
    site = Site(tmp_path, Timetable(first_gate_at=time.time() - 4 * 300 - 10))
    site.commit(2)
    with closing(site.ledger):
        yield site


def statuses(site: Site, board) -> set[int]:
    client, feed = site.client(board), site.client(board, "openadr")
    answers = [client.get(f"/api/{path}") for path in PRESENT]
    answers += [feed.get(f"/openadr3/events{rest}") for rest in ("", "?active=true", "/interval-3")]
    return {answer.status_code for answer in answers}


@pytest.mark.parametrize(
    "report",
    [{"phase": "recovering"}, {"leading": False, "phase": "following"}, {"age_s": 60}, {"next_interval": 4}],
)
def test_it_answers_only_about_the_past_until_it_has_caught_up(restored, report):
    restored.report(**report)
    board = restored.board()
    assert statuses(restored, board) == {424}
    assert board.health.standing.state == "doubtful"
    assert restored.client(board).get("/api/schedule/1").is_success
    restored.commit(3)
    assert statuses(restored, board) == {200}


def test_a_ledger_that_is_rolled_back_under_it_is_in_doubt_again(restored):
    restored.commit(3)
    restored.report(next_interval=5)
    assert statuses(restored, board := restored.board()) == {200}
    with closing(sqlite3.connect(restored.ledger_file)) as database, database:
        database.execute("DELETE FROM records WHERE interval > 1")
    assert statuses(restored, board) == {424}


def test_after_a_pause_it_reads_the_ledger_before_it_answers(restored):
    board = restored.board()
    client = restored.client(board)
    board._read_at = time.monotonic() - 900
    newest = restored.commit(3)
    assert client.get("/api/schedule").status_code == 424
    board._poll_records()
    assert client.get("/api/schedule").json()["hash"] == newest.hash


@pytest.mark.processes
def test_the_stream_begins_with_the_newest_record_once_it_has_caught_up(restored):
    restored.report(phase="recovering")
    url, headers = f"{restored.http.url}/api/stream", bearer(restored.secrets["viewer"])
    with restored.served(), httpx.stream("GET", url, headers=headers, timeout=120) as stream:
        lines = stream.iter_lines()
        assert next(line for line in lines if line.startswith("event")) == "event: health"
        newest = restored.commit(3)
        next(line for line in lines if line == "event: record")
        assert f'"hash":"{newest.hash}"' in next(lines)


def test_a_look_that_a_pause_has_cut_in_two_vouches_for_nothing(restored, monkeypatch):
    board = restored.board()
    client, poll, monotonic = restored.client(board), board.records.poll, time.monotonic

    def then_paused():
        poll()
        restored.commit(3)
        monkeypatch.setattr("hushgrid.console.board.time.monotonic", lambda: monotonic() + 900)

    monkeypatch.setattr(board.records, "poll", then_paused)
    board._poll_records()
    assert client.get("/api/schedule").status_code == 424
