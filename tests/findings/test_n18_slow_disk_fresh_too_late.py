"""N18: on a slow disk, rows that were begun in time appeared as fresh after their time."""

import csv
import os
import time
from dataclasses import replace

import numpy as np
import pytest

from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.services.host.file_gateway import FileGateway
from hushgrid.services.host.setpoints_file import SETPOINTS_FILE

TIMETABLE = Timetable(period_s=300.0, first_gate_at=1.8e9, deadline_s=240.0)


def setpoints(interval: int, stale_for: int) -> Setpoints:
    one = np.zeros(1, np.int32)
    return Setpoints(
        interval=interval,
        hash="ab" * 32,
        price=50.0,
        names=("car",),
        agent=one,
        device=one,
        setpoint_kw=np.full(1, 7.0),
        stale_for=one + stale_for,
        expired=np.zeros(1, np.bool_),
        acted_at=np.zeros(1),
    )


def test_rows_whose_time_ends_while_they_are_synced_do_not_appear_as_fresh(tmp_path, monkeypatch):
    now = [TIMETABLE.first_gate_at + 100]
    monkeypatch.setattr(time, "time", lambda: now[0])
    monkeypatch.setattr(os, "fsync", lambda _: now.append(now.pop() + 1.5))
    gateway = FileGateway(tmp_path, timetable=TIMETABLE)

    def shown() -> list[tuple[str, str]]:
        rows = csv.DictReader((tmp_path / SETPOINTS_FILE).read_text().splitlines())
        return [(row["interval"], row["stale_for"]) for row in rows]

    gateway.act(setpoints(0, stale_for=0))
    assert shown() == [("0", "0")]
    now[0] = TIMETABLE.first_gate_at + 599
    with pytest.raises(TimeoutError):  # so its host offers them again, by the time as it is then
        gateway.act(setpoints(1, stale_for=0))
    assert shown() == [("0", "0")]
    now[0] = TIMETABLE.first_gate_at + 599
    gateway.act(setpoints(1, stale_for=1))
    assert shown() == [("1", "1")]


def test_n19_nor_do_rows_whose_time_ends_between_the_hosts_look_and_the_gateways(tmp_path, monkeypatch):
    """A large host's note and its rows take a while to prepare."""
    ends_at = TIMETABLE.first_gate_at + 300
    monkeypatch.setattr(time, "time", lambda: ends_at + 0.1)
    offered = replace(setpoints(0, stale_for=0), acted_at=np.full(1, ends_at - 0.1))
    with pytest.raises(TimeoutError):
        FileGateway(tmp_path, timetable=TIMETABLE).act(offered)
    assert not (tmp_path / SETPOINTS_FILE).exists()
