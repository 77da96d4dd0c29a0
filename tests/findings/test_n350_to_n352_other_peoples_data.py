"""A line that swallows a row (N350), nulls in Parquet (N351), and `told` with other types (N352)."""

from dataclasses import replace
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.services.host.file_gateway import FileGateway
from hushgrid.services.host.timed_equipment import TimedEquipment
from tests.findings.enrolled import BID_HEADER

AGENTS = np.array([20, 21, 22, 23], np.int32)
DEVICES = ("base,5,5,0,0", "car,7,0,20,40")
ORDERS = {
    "by agent": [f"{agent},{device}" for agent in AGENTS for device in DEVICES],
    "by device": [f"{agent},{device}" for device in DEVICES for agent in AGENTS],
}


def read(folder, text):
    """What each agent that takes part would draw at a low price."""
    (folder / "bids.csv").write_text(text)
    bids = FileGateway(folder).bids(3, AGENTS)
    taking_part = np.setdiff1d(AGENTS, bids.unsound_agents())
    return {int(agent): bids.power_kw(0)[bids.agent == agent].sum() for agent in taking_part}


def file_of(rows):
    return "\n".join([BID_HEADER, *rows, "end\n"])


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("has_a_history", [False, True])
def test_nobody_bids_without_a_row_that_a_lost_line_break_took(tmp_path, order, has_a_history):
    rows = ORDERS[order]
    for at in range(len(rows) - 1):
        if has_a_history:
            read(tmp_path, file_of(rows))
        drawn = read(tmp_path, file_of([*rows[:at], rows[at] + rows[at + 1], *rows[at + 2 :]]))
        assert set(drawn.values()) <= {12.0}
        assert "it may have swallowed another row" in (tmp_path / "problems.txt").read_text()


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("size", [1, 16, 17, 33, 50, 70])
def test_nobody_bids_without_a_row_that_a_block_of_zeros_took(tmp_path, order, size):
    whole = file_of(ORDERS[order])
    assert read(tmp_path, whole) == dict.fromkeys(AGENTS.tolist(), 12.0)
    for at in range(len(whole) - size):
        drawn = read(tmp_path, whole[:at] + "\0" * size + whole[at + size :])
        assert set(drawn.values()) <= {12.0}, at


def test_a_new_row_that_is_swallowed_far_from_its_agents_others_leaves_that_agent_out(tmp_path):
    rows = ORDERS["by device"][:4]
    read(tmp_path, file_of(rows))
    assert 20 not in read(tmp_path, file_of([*rows[:3], rows[3] + ORDERS["by device"][4]]))


def test_a_comma_in_a_name_still_costs_no_other_agent_its_place(tmp_path):
    rows = ORDERS["by agent"]
    assert list(read(tmp_path, file_of([rows[0], "20,my, car,7,0,20,40", *rows[2:]]))) == [21, 22, 23]


def parquet(folder, **changed):
    cells = zip(*(row.split(",") for row in ORDERS["by agent"]), strict=True)
    columns = {name: pa.array(column) for name, column in zip(BID_HEADER.split(","), cells, strict=True)}
    columns |= {name: change(columns[name]) for name, change in changed.items()}
    pq.write_table(pa.table(columns), folder / "bids.parquet")
    return FileGateway(folder).bids(3, AGENTS)


@pytest.mark.parametrize("encode", [lambda a: a, pa.Array.dictionary_encode], ids=["plain", "dictionary"])
@pytest.mark.parametrize("name", ["agent", "device", "p_max_kw"])
def test_a_null_leaves_its_agent_out_and_gives_nobody_another_row(tmp_path, name, encode):
    bids = parquet(tmp_path, **{name: lambda column: encode(pa.array([None, *column.to_pylist()[1:]]))})
    assert bids.unsound_agents().tolist() == (AGENTS.tolist() if name == "agent" else [20])
    assert bids.agent[bids.agent != 20].tolist() == [21, 21, 22, 22, 23, 23]
    assert "row 0" in (tmp_path / "problems.txt").read_text()


@pytest.mark.parametrize("kind", [pa.binary(), pa.large_binary(), pa.large_string()], ids=str)
def test_names_that_are_bytes_are_read_as_text(tmp_path, kind):
    assert parquet(tmp_path, device=lambda column: column.cast(kind)).names[:2] == ("base", "car")


_ROWS = np.array([31, 32]), np.array([0, 0]), np.array([4, 5]), np.array([0, 1]), np.array([0, 0])
TOLD = Setpoints(np.int64(2), "ab", np.float32(50), (np.str_("car"),), *_ROWS, np.array([9, 9]))


def told(answer):
    return TimedEquipment(mock.Mock(told=lambda: answer), Timetable(3.0)).told()


def test_what_equipment_says_that_it_was_told_comes_back_from_the_journal_as_it_was():
    saved = Setpoints.from_bytes(told(replace(TOLD, interval=2, price=50.0, names=("car",))).to_bytes())
    assert (saved.agent.tolist(), saved.setpoint_kw.tolist()) == ([31, 32], [4.0, 5.0])
    assert (saved.stale_for.tolist(), saved.expired.tolist()) == ([0, 1], [False, False])
    assert told(TOLD).to_bytes() == saved.to_bytes()


@pytest.mark.parametrize(
    "wrong", [{"agent": [31, 31.5]}, {"stale_for": [0]}, {"device": [0, 1]}, {"setpoint_kw": [4, np.nan]}]
)
def test_an_answer_that_makes_no_sense_is_refused(wrong):
    with pytest.raises(ValueError, match="must"):
        told(replace(TOLD, **wrong))
