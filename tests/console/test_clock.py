import sqlite3
import time
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import pytest

from hushgrid.console.clock import Clock
from hushgrid.market.timetable import Timetable
from tests.console.support import Site


@pytest.mark.slow
@pytest.mark.parametrize("fast_s", [3600, -3600])
def test_a_console_with_a_wrong_clock_goes_by_the_records(tmp_path: Path, fast_s: float) -> None:
    market_at = time.time() - fast_s
    site = Site(tmp_path, Timetable(first_gate_at=market_at - 310))
    board = site.board()
    client = site.client(board)
    for _ in range(2):
        time.sleep(1)
        site.commit(committed_at=time.time() - fast_s)
        site.refresh(board)
    assert [event["id"] for event in client.get("/openadr3/events?active=true").json()] == ["interval-1"]
    (change,) = client.post("/api/controls/terms", json={"target_kw": 10}).json()["changes"]
    assert market_at <= change["at"] <= time.time() - fast_s


def test_old_records_that_come_in_a_rush_do_not_set_its_clock(tmp_path: Path) -> None:
    site = Site(tmp_path, Timetable(first_gate_at=time.time() - 86_400))
    board = site.board()
    for _ in range(3):
        site.commit()
        site.refresh(board)
    assert board.records.clock.now() == pytest.approx(time.time(), abs=60)


def test_a_record_that_was_there_at_its_start_and_one_that_is_appended_late_do_not_set_its_clock(
    tmp_path: Path,
) -> None:
    site = Site(tmp_path, Timetable(first_gate_at=time.time() - 1000))
    site.commit(committed_at=time.time() - 600)
    began_at, board = time.monotonic(), site.board()
    site.refresh(board)
    time.sleep(1)
    site.commit(committed_at=board.records.recent.head.committed_at + time.monotonic() - began_at)
    site.refresh(board)
    assert board.records.clock.now() == pytest.approx(time.time(), abs=60)


@pytest.mark.slow
def test_lost_records_that_come_back_at_their_own_pace_do_not_set_its_clock(tmp_path: Path) -> None:
    site = Site(tmp_path, Timetable(first_gate_at=time.time() - 2000))
    records = [site.commit(committed_at=time.time() - 600 + 2 * n) for n in range(3)]
    board = site.board()
    site.refresh(board)
    with closing(sqlite3.connect(site.ledger_file)) as database, database:
        database.execute("DELETE FROM records WHERE interval > 0")
    site.refresh(board)
    time.sleep(2)
    site.ledger.append(records[1])
    site.refresh(board)
    assert board.records.recent.head == records[1]
    assert board.records.clock.now() == pytest.approx(time.time(), abs=60)


def test_stale_records_that_a_slow_auditor_holds_up_alike_do_not_set_its_clock(monkeypatch) -> None:
    clock, elapsed_s = Clock(lambda: time.time() - 300), [0.0]
    monkeypatch.setattr(
        "hushgrid.console.clock.time",
        SimpleNamespace(time=lambda: 1e9 + elapsed_s[0], monotonic=lambda: elapsed_s[0]),
    )
    clock.reported_error_s = 0.0
    for elapsed_s[0] in 300.0, 600.0, 900.0:
        clock.see(SimpleNamespace(committed_at=1e9 + elapsed_s[0] - 60, status="stale"))
    assert clock.now() == 1e9 + 900
