"""Custom equipment with other types of number (N120), or whose `take_outlook` hangs (N121)."""

import threading
from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

from hushgrid.cli import host as command
from hushgrid.market.bids import Bids, Row
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.device.frozen import Frozen
from hushgrid.services.host import timed_equipment
from hushgrid.transport.membership import FileMembership

BIDS = Bids.from_rows(Row(agent, "car", 5, 0, 100, 200) for agent in range(3))
BIDS = replace(BIDS, physical_kw=np.array([[0.0, 7.0]] * 3))
COLUMNS = ["agent", "device", "p_max_kw", "p_min_kw", "price_lo", "price_hi", "physical_kw"]


def read(bids):
    source = mock.Mock(bids=lambda *_: bids)
    return timed_equipment.TimedEquipment(source, Timetable(3.0)).bids(0, np.arange(3, dtype=np.int32))


@pytest.mark.parametrize("kind", [np.int64, np.float32, np.uint8, ">f8"])
@pytest.mark.parametrize("name", COLUMNS)
def test_a_bid_comes_back_from_the_journal_as_it_was_made(name, kind):
    bids = read(replace(BIDS, **{name: getattr(BIDS, name).astype(kind)}))
    saved = Frozen.from_bytes(0, Frozen.of(0, bids, 3, None, 0).to_bytes()).whole
    assert all(np.array_equal(getattr(saved, each), getattr(BIDS, each)) for each in COLUMNS)


@pytest.mark.parametrize(
    ("name", "column"),
    [("agent", [0, 1, 2.5]), ("agent", [0, 1, 2**32 + 2]), ("p_max_kw", [5, 5]), ("price_lo", ["1"] * 3)],
)
def test_a_column_that_cannot_be_converted_is_refused_by_name(name, column):
    with pytest.raises(ValueError, match=f"`{name}` must be"):
        read(replace(BIDS, **{name: np.array(column)}))


def test_an_outlook_that_hangs_holds_up_no_host_and_does_not_land_later(monkeypatch, tmp_path):
    released, taken, threads = threading.Event(), [], []

    def take_outlook(outlook, terms):
        threads.append(threading.current_thread())
        if outlook == "old":
            released.wait(20)
        taken.append(outlook)

    config = mock.Mock(timetable=Timetable(3.0), uses_outlook=True, keep_intervals=9)
    config.journal_folder.return_value = tmp_path
    membership = mock.Mock(FileMembership, directory=mock.Mock())
    host = mock.Mock()
    monkeypatch.setattr(timed_equipment, "_LEAST_LIMIT_S", 0.0)
    monkeypatch.setattr(command, "load_config", lambda *_: config)
    monkeypatch.setattr(command, "_equipment", lambda *_: mock.Mock(take_outlook=take_outlook))
    monkeypatch.setattr(command, "note_for", lambda *_: None)
    monkeypatch.setattr(command, "serve", lambda _, build, stopping: build(None, membership))
    monkeypatch.setattr(command, "Host", host)
    command.main(mock.Mock())
    take = host.call_args.args[7]
    with pytest.raises(TimeoutError, match="`take_outlook` took over 1 s"):
        take("old", None)
    take("new", None)
    released.set()
    threads[0].join()
    assert taken == ["new"]
