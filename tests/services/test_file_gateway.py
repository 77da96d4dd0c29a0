import csv
import os
import time
from dataclasses import replace

import numpy as np
import pyarrow.csv
import pyarrow.parquet
import pytest

from hushgrid.market.rewriting import clipped
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.services.host.file_gateway import FileGateway
from hushgrid.services.host.setpoints_file import SETPOINTS_FILE

AGENTS = np.array([4, 7], np.int32)
HEADER = "agent,device,p_max_kw,p_min_kw,price_lo,price_hi"


def turn_into_parquet(path):
    pyarrow.parquet.write_table(pyarrow.csv.read_csv(path), path.with_suffix(".parquet"))
    path.unlink()


@pytest.mark.parametrize("parquet", [False, True])
def test_the_intervals_rows_are_read(tmp_path, parquet):
    path = tmp_path / "bids.csv"
    path.write_text(f"interval,{HEADER}\n2,4,base,9,9,0,0\n3,7,battery,5,0,20,40\n3,4,base,0.8,0.8,0,0\n")
    if parquet:
        turn_into_parquet(path)
    bids = FileGateway(tmp_path, unchecked=True).bids(3, AGENTS)
    assert bids.agent.tolist() == [7, 4] and [bids.names[at] for at in bids.device] == ["battery", "base"]
    assert bids.power_kw(30).tolist() == [2.5, 0.8]
    assert not (tmp_path / "problems.txt").exists()


@pytest.mark.parametrize(
    ("row", "left_out", "said"),
    [
        ("7,ev,lots,0,0,0", [7], "row 1: agent 7 is left out: p_max_kw is not a finite number"),
        ("7,ev,1,2,0,0", [7], "row 1: agent 7 is left out: p_min_kw is above p_max_kw"),
        ("7,ev,1,0,9,3", [7], "row 1: agent 7 is left out: price_lo is above price_hi"),
        ("7,ev,1e30,0,0,0", [7], "row 1: agent 7 is left out: its rows add up"),
        ("9,ev,1,0,0,0", [], "row 1: agent 9 is ignored"),
        ("7.5,ev,1,0,0,0", [4, 7], "row 1: agent is '7.5'"),
        ("7,ev,1,0", [7], "row 1: agent 7 is left out: it has 4 cells"),
    ],
)
def test_a_bad_row_is_named_until_it_is_fixed(tmp_path, row, left_out, said):
    folder, good = FileGateway(tmp_path, unchecked=True), f"{HEADER}\n4,base,1,1,0,0\n"
    (tmp_path / "bids.csv").write_text(f"{good}{row}\n7,base,1,1,0,0\n")
    assert folder.bids(0, AGENTS).unsound_agents().tolist() == left_out
    assert f"bids.csv {said}" in (tmp_path / "problems.txt").read_text()
    (tmp_path / "bids.csv").write_text(f"{good}7,base,1,1,0,0\n")
    assert folder.bids(1, AGENTS).agent.tolist() == [4, 7]
    assert not (tmp_path / "problems.txt").exists()


@pytest.mark.parametrize(
    ("name", "text", "said"),
    [
        ("other.csv", "", "it must hold either"),
        ("bids.csv", "", "column agent is missing"),
        ("bids.csv", f"interval,{HEADER}\n0,4,base,1,1,0,0\n", "no rows for interval 1"),
        ("bids.csv", f"{HEADER} (EUR/kWh)\n4,base,1,1,0,0\n", "column price_hi is in EUR/kWh"),
        ("bids.parquet", "not parquet", "not a readable Parquet file"),
    ],
)
def test_without_a_usable_file_nobody_bids_zero(tmp_path, name, text, said):
    (tmp_path / name).write_text(text)
    assert FileGateway(tmp_path, unchecked=True).bids(1, AGENTS).unsound_agents().tolist() == [4, 7]
    assert said in (tmp_path / "problems.txt").read_text()


def test_setpoints_are_written_out(tmp_path):
    device, stale_for = np.array([1, 0], np.int32), np.array([0, 2], np.int32)
    columns = AGENTS, device, np.array([0.1, -2.5]), stale_for, np.array([False, True]), np.zeros(2)
    FileGateway(tmp_path).act(Setpoints(3, "ab", 41.5, ("heat, pump", "ev"), *columns, imbalance_kw=7.5))
    assert list(csv.reader((tmp_path / "setpoints.csv").read_text().splitlines())) == [
        [
            "interval",
            "agent",
            "device",
            "setpoint_kw",
            "stale_for",
            "expired",
            "price",
            "hash",
            "fresh_until",
            "imbalance_kw",
            "switched_off",
        ],
        ["3", "4", "ev", "0.1", "0", "0", "41.5", "ab", "1200.0", "7.5", "0"],
        ["3", "7", "heat, pump", "-2.5", "2", "1", "41.5", "ab", "", "7.5", "0"],
    ]


@pytest.mark.parametrize("parquet", [False, True])
@pytest.mark.parametrize("name", ["intervall", "intreval", "interval_id"])
def test_a_mistyped_interval_column_does_not_add_up_all_intervals(tmp_path, name, parquet):
    path = tmp_path / "bids.csv"
    rows = "".join(f"{interval},{agent},base,1,1,0,0\n" for interval in (2, 3) for agent in AGENTS)
    path.write_text(f"{name},{HEADER}\n{rows}")
    if parquet:
        turn_into_parquet(path)
    assert FileGateway(tmp_path, unchecked=True).bids(3, AGENTS).unsound_agents().tolist() == [4, 7]
    assert f"column {name!r} looks like interval" in (tmp_path / "problems.txt").read_text()


@pytest.mark.parametrize("parquet", [False, True])
@pytest.mark.parametrize("name", ["Interval", "interval "])
def test_capitals_and_spaces_in_a_title_do_not_count(tmp_path, name, parquet):
    path = tmp_path / "bids.csv"
    rows = "".join(f"{n},{agent},base,{n},{n},0,0\n" for n in (2, 3) for agent in AGENTS)
    path.write_text(f"{name},{HEADER.upper()}\n{rows}")
    if parquet:
        turn_into_parquet(path)
    assert FileGateway(tmp_path, unchecked=True).bids(3, AGENTS).power_kw(0).tolist() == [3, 3]


@pytest.mark.parametrize("end", ["end", "end,,,,,", "END\n,,,,,", '"End","",""'])
def test_a_spreadsheets_end_is_an_end(tmp_path, end):
    rows = f"{HEADER}\n4,base,1,1,0,0\n7,base,1,1,0,0\n"
    (tmp_path / "bids.csv").write_text(rows + end)
    assert not len(FileGateway(tmp_path, unchecked=True).bids(3, AGENTS).unsound_agents())


@pytest.mark.parametrize("parquet", [False, True])
@pytest.mark.parametrize(("hours", "left_out"), [(25, []), (27, [4, 7]), (7 * 24, [4, 7])])
def test_bids_that_name_no_interval_stand_for_a_day(tmp_path, parquet, hours, left_out):
    (path := tmp_path / "bids.csv").write_text(f"{HEADER}\n4,base,1,1,0,0\n7,base,1,1,0,0\n")
    if parquet:
        turn_into_parquet(path)
    os.utime(next(tmp_path.iterdir()), (time.time() - 3600 * hours,) * 2)
    assert FileGateway(tmp_path, unchecked=True).bids(3, AGENTS).unsound_agents().tolist() == left_out
    assert not left_out or f"written {hours} hours ago" in (tmp_path / "problems.txt").read_text()


@pytest.mark.parametrize("name", ["base", "Base", "BASE ", "Base (shed)"])
def test_an_envelope_does_not_count_base_in_any_case(tmp_path, name):
    (tmp_path / "bids.csv").write_text(f"{HEADER}\n4,{name},3,3,0,0\n4,battery,5,0,20,40\n")
    bids = FileGateway(tmp_path, unchecked=True).bids(3, AGENTS[:1])
    assert clipped(bids, np.full(2, 5.0), np.full(2, 5.0), (-1000, 17_500)).power_kw(0).sum() == 8


def test_other_columns_are_ignored(tmp_path):
    (tmp_path / "bids.csv").write_text(f"{HEADER},note\n4,base,1,1,0,0,a\n7,base,1,1,0,0,b\n")
    assert not len(FileGateway(tmp_path, unchecked=True).bids(3, AGENTS).unsound_agents())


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


def test_nor_do_rows_whose_time_ends_between_the_hosts_look_and_the_gateways(tmp_path, monkeypatch):
    """A large host's note and its rows take a while to prepare."""
    ends_at = TIMETABLE.first_gate_at + 300
    monkeypatch.setattr(time, "time", lambda: ends_at + 0.1)
    offered = replace(setpoints(0, stale_for=0), acted_at=np.full(1, ends_at - 0.1))
    with pytest.raises(TimeoutError):
        FileGateway(tmp_path, timetable=TIMETABLE).act(offered)
    assert not (tmp_path / SETPOINTS_FILE).exists()
