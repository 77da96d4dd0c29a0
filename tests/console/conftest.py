import dataclasses
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from hushgrid.console import board, reliefs
from hushgrid.ledger.signer import Signer
from hushgrid.market.events import Programme
from hushgrid.market.timetable import Timetable
from hushgrid.services.auditor.kept_posts import KeptPosts
from hushgrid.transport.deposits import Deposits
from tests.console.support import Site, give_directory


@pytest.fixture
def site(tmp_path: Path) -> Iterator[Site]:
    made = Site(tmp_path)
    yield made
    made.ledger.close()


@pytest.fixture
def event_site(tmp_path: Path) -> Iterator[Site]:
    """Its board has signed a programme, and its first gate has just closed, off the clock's hours."""
    made = Site(tmp_path, Timetable(first_gate_at=int(time.time()) - 2.5))
    give_directory(tmp_path, programme=Programme(400.0, events_a_month=3, most_hours=3))
    made.commit()
    yield made
    made.ledger.close()


@pytest.fixture
def substations(monkeypatch) -> None:
    """Every board has substations 3 and 4, of which enough homes take part."""
    layout_of = board.layout_of
    monkeypatch.setattr(
        board, "layout_of", lambda each: dataclasses.replace(layout_of(each), substations={3: 1000, 4: 1000})
    )
    monkeypatch.setattr(reliefs, "agents_behind", lambda _, number: [*range(100, 500)])


@pytest.fixture
def auditor(tmp_path: Path, monkeypatch) -> list[KeptPosts]:
    """The replicas that answer every site's calls."""
    (tmp_path / "auditor").mkdir()
    config = Site(tmp_path / "auditor").config
    replicas = [KeptPosts(config, Signer.from_files(config))]
    monkeypatch.setattr(Deposits, "replicas", lambda _: {"auditor-0": ""})
    monkeypatch.setattr(Deposits, "answers_to", lambda _, frame, __: [each.take(frame) for each in replicas])
    return replicas
