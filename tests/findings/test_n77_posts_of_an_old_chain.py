"""N77: what was posted beside a SQLite ledger was still there for the next chain."""

import time
from pathlib import Path
from unittest import mock

from hushgrid.ledger.location import LedgerConfig
from hushgrid.ledger.notices import open_notices
from hushgrid.market.controls import AtGate, Posted, Span
from hushgrid.market.timetable import Timetable
from hushgrid.services.coordinator.coordinator import Coordinator
from tests.console.support import GRID, HOMES, Site


def first_gate(site: Site) -> AtGate:
    with mock.patch("hushgrid.services.coordinator.coordinator.CoordinatorMachine"):
        leader = Coordinator(mock.Mock(), 0, mock.Mock(), site.timetable, site.ledger, mock.Mock(), grid=GRID)
    return leader._read_controls(None)


def test_a_new_chain_takes_no_price_order_or_reading_from_the_old_one(tmp_path: Path) -> None:
    old = Site(tmp_path, Timetable(first_gate_at=time.time() - 900))
    untouched = first_gate(old)
    operator, meter = old.client(old.board(), "operator"), old.client(old.board(), "meter")
    assert meter.post("/api/prices", json={"first_interval": 0, "prices": [900]}).is_success
    assert operator.post(f"/api/controls/generators/{HOMES}", json={"out": True}).is_success
    assert first_gate(old).generators_out == (HOMES,)
    old.commit(3)
    assert meter.post("/api/meter", json={"import_kw": 7}).is_success
    old.ledger.close()
    (tmp_path / "data").rename(tmp_path / "archive")
    for file in (old.config_file, old.ledger_file):
        file.rename(tmp_path / "archive" / file.name)

    new = Site(tmp_path, Timetable(first_gate_at=time.time() + 900))
    assert first_gate(new) == untouched
    board = new.board()
    board.poll_notices()
    assert (board.posted.orders, board.posted.wholesale) == ((), ())
    assert new.client(board, "meter").post("/api/meter", json={"import_kw": 1600}).is_success
    at_gate = first_gate(new)
    assert (at_gate.bid.residual_kw, at_gate.controls) == (1600, None)


def test_what_an_earlier_release_posted_still_counts(tmp_path: Path) -> None:
    site = Site(tmp_path, Timetable(first_gate_at=time.time()))
    untouched = first_gate(site)
    posted = Posted(wholesale=(Span(0, 9, 900.0),)).to_bytes()
    open_notices(LedgerConfig(path=site.ledger_file)).change("grid", lambda _: posted)
    assert first_gate(site) != untouched
